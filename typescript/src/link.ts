import { CallError, parseErrorBody } from "./errors.js";
import {
  type Platform,
  type Socket,
  type SocketHandlers,
  startTimer,
  type Timer,
} from "./platform.js";

// These are the times of the native libraries' sockets.
const MIN_REDIAL_DELAY_MS = 10;
const MAX_REDIAL_DELAY_MS = 250;
const HANDSHAKE_TIMEOUT_MS = 10_000;

/** Converts `HOST:PORT`, or a URL with an optional path prefix, to the URL of its WebSocket. */
export function parseEdge(address: string, hasCredentials: boolean): URL {
  const hasScheme = address.includes("://");
  const text = hasScheme
    ? address.replace(/^http/i, "ws")
    : `${hasCredentials ? "wss" : "ws"}://${address}`;
  if (!(hasScheme ? /^wss?:/i.test(text) : /:\d+$/.test(text)) || !URL.canParse(text)) {
    throw new TypeError(`edge address "${address}" is neither HOST:PORT nor an HTTP URL`);
  }
  const url = new URL(text);
  if (hasCredentials && url.protocol !== "wss:") {
    throw new TypeError(`edge address "${address}" has no TLS, which would expose the token`);
  }
  return new URL(`${url.pathname.replace(/\/(v1\/ndn)?$/, "")}/v1/ndn`, url);
}

/** Keeps one WebSocket to an edge router open, from `connect` until `disconnect`. */
export class Link {
  socket: Socket | undefined;
  readonly #url: URL;
  readonly #platform: Platform;
  readonly #handlers: SocketHandlers;
  #isEnabled = false;
  #hasClosed = false;
  #redialDelayMs = MIN_REDIAL_DELAY_MS;
  #openTime = Number.POSITIVE_INFINITY;
  /** Ends the handshake, or the delay before the next dial. */
  #timer: Timer | undefined;

  /** No method of the link calls `handlers` before it returns. */
  constructor(url: URL, platform: Platform, handlers: SocketHandlers) {
    this.#url = url;
    this.#platform = platform;
    this.#handlers = handlers;
  }

  connect(): void {
    if (!this.#isEnabled) {
      this.#isEnabled = true;
      this.#dial();
    }
  }

  disconnect(): void {
    this.#isEnabled = false;
    this.closeSocket();
  }

  /** Does not wait for the closing handshake, which a silent edge router would never answer. */
  closeSocket(): void {
    clearTimeout(this.#timer);
    if (this.socket !== undefined) {
      this.socket.close();
      this.socket = undefined;
      this.#hasClosed = true;
      queueMicrotask(this.#handlers.onClose);
    }
    if (performance.now() - this.#openTime > MAX_REDIAL_DELAY_MS) {
      this.#redialDelayMs = MIN_REDIAL_DELAY_MS;
    }
    this.#openTime = Number.POSITIVE_INFINITY;
    if (this.#isEnabled) {
      // Jitter keeps the devices of a restarted edge router from dialing it in step.
      const delayMs = (this.#redialDelayMs * (1 + Math.random())) / 2;
      this.#timer = startTimer(() => this.#dial(), delayMs);
      this.#redialDelayMs = Math.min(2 * this.#redialDelayMs, MAX_REDIAL_DELAY_MS);
    }
  }

  /** Returns why the edge router cannot be used, or `undefined` if no cause shows. */
  async diagnoseConnection(): Promise<CallError | undefined> {
    // A page's policy may forbid the request below, and still allow a WebSocket that opens slowly.
    if (this.#isEnabled && !this.#hasClosed) {
      return undefined;
    }
    const url = new URL(this.#url.href.replace(/^ws/, "http"));
    let cause: string;
    try {
      const signal = AbortSignal.timeout(HANDSHAKE_TIMEOUT_MS);
      const { status, body } = await this.#platform.fetchStatus(url, signal);
      // An edge router that accepts the credentials objects only to the missing upgrade.
      if (status === 400 && body.includes("WebSocket")) {
        return undefined;
      }
      if ((status === 401 || status === 403) && body.startsWith('{"error":{')) {
        return parseErrorBody(body);
      }
      cause = `${url.pathname} has HTTP status ${status}`;
    } catch (error) {
      cause = (error as Error).message;
    }
    const message = `cannot connect to the edge router at ${url.origin}: ${cause}`;
    return new CallError("unavailable", message, true);
  }

  #dial(): void {
    this.#timer = startTimer(() => this.closeSocket(), HANDSHAKE_TIMEOUT_MS);
    const socket = this.#platform.openSocket(this.#url, {
      onOpen: () => {
        if (this.socket === socket) {
          clearTimeout(this.#timer);
          this.#openTime = performance.now();
          this.#handlers.onOpen();
        }
      },
      onPacket: (packet) => this.socket === socket && this.#handlers.onPacket(packet),
      onClose: () => this.socket === socket && this.closeSocket(),
    });
    this.socket = socket;
  }
}
