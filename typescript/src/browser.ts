// The entry point for pages and workers.

import { BaseClient } from "./client.js";
import { loadCore } from "./core.js";
import { type ClientOptions, checkOptionNames } from "./options.js";
import type { Platform } from "./platform.js";

export * from "./common.js";

export class Client extends BaseClient {
  /**
   * Starts connecting in the background.
   * @param edges The `HOST:PORT` or URL of each edge router's HTTP listener, in order of preference.
   */
  constructor(edges: string | Iterable<string>, options: ClientOptions = {}) {
    checkOptionNames(options, ["token", "silenceTimeoutMs"]);
    super(edges, options, createPlatform);
  }
}

function createPlatform(token: string | undefined): Platform {
  return {
    openSocket(url, { onOpen, onPacket, onClose }) {
      let socket: WebSocket | undefined;
      try {
        socket = new WebSocket(token === undefined ? url : `${url}?access_token=${token}`);
        socket.binaryType = "arraybuffer";
        socket.onopen = onOpen;
        socket.onmessage = ({ data }) => onPacket(new Uint8Array(data));
        socket.onclose = onClose;
      } catch {
        // An HTTPS page may not open a plain connection. An exception must not unwind the core.
        queueMicrotask(onClose);
      }
      return {
        send: (packet) => socket?.readyState === WebSocket.OPEN && socket.send(packet),
        getQueuedBytes: () => socket?.bufferedAmount ?? 0,
        close: () => socket?.close(),
      };
    },

    async fetchStatus(url, signal) {
      const headers: HeadersInit = token === undefined ? {} : { Authorization: `Bearer ${token}` };
      const response = await fetch(url, { headers, signal }).catch(() => {
        // Browsers hide the cause from scripts.
        throw new Error(
          "it is unreachable, the browser distrusts the connection, or cors_origins does not list " +
            location.origin,
        );
      });
      return { status: response.status, body: await response.text() };
    },

    async computeSha256(bytes) {
      // Pages without HTTPS lack this interface, and it refuses shared memory.
      if (crypto.subtle === undefined || !(bytes.buffer instanceof ArrayBuffer)) {
        return loadCore().computeSha256(bytes);
      }
      return new Uint8Array(await crypto.subtle.digest("SHA-256", bytes as BufferSource));
    },
  };
}
