// The entry point for Node.js.

import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import * as http from "node:http";
import * as https from "node:https";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { WebSocket } from "ws";
import { BaseClient } from "./client.js";
import { type ClientOptions, checkOptionNames } from "./options.js";
import type { Platform } from "./platform.js";

export * from "./common.js";

/** A large local cluster contributes an evenly spaced sample of its edge routers. */
const MAX_LOCAL_EDGE_COUNT = 8;

export interface NodeClientOptions extends ClientOptions {
  /** The cluster's CA certificate, which replaces the default authorities. It needs `token`. */
  caFile?: string | undefined;
}

export class Client extends BaseClient {
  /**
   * Starts connecting in the background. Only pending requests keep the process running.
   * @param edges The `HOST:PORT` or URL of each edge router's HTTP listener, in order of preference.
   */
  constructor(edges: string | Iterable<string>, options: NodeClientOptions = {}) {
    checkOptionNames(options, ["token", "caFile", "silenceTimeoutMs"]);
    if (options.caFile !== undefined && options.token === undefined) {
      throw new TypeError("caFile needs a token");
    }
    const authority = options.caFile === undefined ? undefined : readAuthority(options.caFile);
    super(edges, options, (token) => createPlatform(token, authority));
  }

  /**
   * Connects to the local cluster that `nearfield up` started. After `up --secure`, it uses the
   * call-only token in the directory's `credentials`.
   */
  static fromDataDirectory(dataDirectory = "nearfield-data"): Client {
    const inventory: { nodes: { role: string; http_address: string }[] } = JSON.parse(
      readFileSync(join(dataDirectory, "cluster.json"), "utf8"),
    );
    const nodes = inventory.nodes.filter(({ role }) => role === "edge");
    const step = Math.floor(nodes.length / MAX_LOCAL_EDGE_COUNT) + 1;
    const edges = nodes.filter((_, index) => index % step === 0).map((node) => node.http_address);
    const credentials = join(dataDirectory, "credentials");
    if (!existsSync(credentials)) {
      return new Client(edges);
    }
    const token = readFileSync(join(credentials, "call.token"), "utf8");
    return new Client(edges, { caFile: join(credentials, "authority.pem"), token });
  }
}

/** TLS would ignore a file that is no certificate, and then distrust every edge router. */
function readAuthority(path: string): string {
  const pem = readFileSync(path, "utf8");
  try {
    new X509Certificate(pem);
  } catch (cause) {
    throw new TypeError(`caFile ${path} is not a certificate in PEM format`, { cause });
  }
  return pem;
}

function createPlatform(token: string | undefined, ca: string | undefined): Platform {
  const headers = token === undefined ? {} : { Authorization: `Bearer ${token}` };
  return {
    openSocket(url, { onOpen, onPacket, onClose }) {
      const socket = new WebSocket(url, {
        ca,
        headers,
        perMessageDeflate: false,
        // A zero key skips masking, which was most of an upload's CPU time. Masking keeps a page's
        // scripts from forging HTTP for a proxy. See journal/typescript-library.md.
        generateMask: (mask) => mask.fill(0),
        finishRequest: (request) => request.on("socket", (stream) => stream.unref()).end(),
      });
      socket.on("open", onOpen).on("message", onPacket).on("close", onClose);
      // `close` follows, and fetchStatus finds the cause when a call needs it.
      socket.on("error", () => {});
      return {
        send: (packet) => socket.readyState === WebSocket.OPEN && socket.send(Buffer.from(packet)),
        getQueuedBytes: () => socket.bufferedAmount,
        close: () => socket.terminate(),
      };
    },

    async fetchStatus(url, signal) {
      const { get } = url.protocol === "https:" ? https : http;
      const request = get(url, { ca, headers, signal, agent: false });
      request.on("socket", (stream) => stream.unref()).on("error", () => {});
      const [response] = await once(request, "response");
      return { status: response.statusCode, body: await text(response) };
    },

    computeSha256: (bytes) => createHash("sha256").update(bytes).digest(),
  };
}
