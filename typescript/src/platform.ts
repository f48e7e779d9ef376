/** One WebSocket. After `close`, it may still call its handlers. */
export interface Socket {
  /** Copies `packet`. */
  send(packet: Uint8Array): void;
  getQueuedBytes(): number;
  close(): void;
}

export interface SocketHandlers {
  onOpen(): void;
  onPacket(packet: Uint8Array): void;
  /** The connection has closed, or has failed to open. */
  onClose(): void;
}

/** What differs between browsers and Node.js. An implementation holds the client's credentials. */
export interface Platform {
  openSocket(url: URL, handlers: SocketHandlers): Socket;
  /** Sends a plain GET to the WebSocket's `url`, which shows why a handshake is refused. */
  fetchStatus(url: URL, signal: AbortSignal): Promise<{ status: number; body: string }>;
  /** Reads `bytes` before it returns. */
  computeSha256(bytes: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

export type Timer = ReturnType<typeof setTimeout>;

/** Starts a timer that does not keep a Node.js process running. */
export function startTimer(callback: () => void, delayMs: number): Timer {
  const timer = setTimeout(callback, delayMs);
  timer.unref?.();
  return timer;
}
