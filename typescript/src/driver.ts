// Runs the core's device on WebSockets and timers. The device decides what to dial and where to
// send each call.

import type { Device, Host, Request } from "../generated/core.js";
import { loadCore } from "./core.js";
import { Link } from "./link.js";
import type { CallOptions } from "./options.js";
import { type Platform, startTimer, type Timer } from "./platform.js";
import { Result, type Status } from "./replies.js";

/** How long a call waits for a connection before the driver asks the edge routers for the cause. */
const DIAGNOSIS_DELAY_MS = 200;
/** A timer that is this late shows a blocked thread. Queued input then gets this long to arrive. */
const INPUT_GRACE_MS = 5;
/** `setTimeout` overflows at 2^31 ms. */
const MAX_TIMER_DELAY_MS = 3_600_000;

interface Waiter {
  resolve(reply: Result | Status): void;
  reject(error: unknown): void;
  onProgress: CallOptions["onProgress"];
  parametersDigest: Uint8Array;
}

export class Driver {
  readonly #device: Device;
  readonly #links: Link[];
  readonly #waiters = new Map<number, Waiter>();
  #nextId = 0;
  #timer: Timer | undefined;
  #timerExpiry = Number.POSITIVE_INFINITY;
  #hasEverConnected = false;
  #isDiagnosing = false;
  #isClosed = false;

  constructor(urls: URL[], silenceTimeoutMs: number, platform: Platform) {
    const { Device } = loadCore();
    this.#device = new Device(urls.map(String), silenceTimeoutMs, this.#createHost());
    this.#links = this.#device.listAddresses().map(
      (address, edge) =>
        new Link(new URL(address), platform, {
          onOpen: () => {
            this.#hasEverConnected = true;
            this.#runBatch((now) => this.#device.handleOpen(now, edge));
          },
          onPacket: (packet) =>
            this.#runBatch((now) => this.#device.handlePacket(now, edge, packet)),
          onClose: () => this.#runBatch((now) => this.#device.handleClose(now, edge)),
        }),
    );
    this.#runBatch((now) => this.#device.start(now));
  }

  /** Sends `request` before it returns. */
  sendRequest(request: Request, { signal, onProgress }: CallOptions): Promise<Result | Status> {
    signal?.throwIfAborted();
    const id = this.#nextId++;
    const abortCall = () => this.#failCall(id, signal?.reason);
    signal?.addEventListener("abort", abortCall);
    return new Promise<Result | Status>((resolve, reject) => {
      const parametersDigest = request.getParametersDigest();
      this.#waiters.set(id, { resolve, reject, onProgress, parametersDigest });
      this.#runBatch((now) => this.#device.submit(now, id, request));
      this.#scheduleDiagnosis();
    }).finally(() => signal?.removeEventListener("abort", abortCall));
  }

  /** No call may be pending. */
  close(): void {
    this.#isClosed = true;
    clearTimeout(this.#timer);
    for (const link of this.#links) {
      link.disconnect();
    }
    this.#device.free();
  }

  #createHost(): Host {
    return {
      connect: (edge) => this.#links[edge]?.connect(),
      disconnect: (edge) => this.#links[edge]?.disconnect(),
      close: (edge) => this.#links[edge]?.closeSocket(),
      send: (edge, packet) => this.#links[edge]?.socket?.send(packet),
      getQueuedBytes: (edge) => this.#links[edge]?.socket?.getQueuedBytes() ?? 0,
      // The user's callback may call the device, so it runs after this batch.
      handleProgress: (id, fraction) => queueMicrotask(() => this.#reportProgress(id, fraction)),
      handleFailure: (id, error) => this.#takeWaiter(id)?.reject(error),
      handleReply: (id, json, content) => {
        const fields = JSON.parse(json);
        const waiter = this.#takeWaiter(id);
        waiter?.resolve(
          fields.state === "finished"
            ? new Result(fields, content.slice(), waiter.parametersDigest)
            : fields,
        );
      },
    };
  }

  #takeWaiter(id: number): Waiter | undefined {
    const waiter = this.#waiters.get(id);
    this.#waiters.delete(id);
    return waiter;
  }

  #reportProgress(id: number, fraction: number | undefined): void {
    try {
      this.#waiters.get(id)?.onProgress?.({ fraction: fraction ?? null });
    } catch (error) {
      this.#failCall(id, error);
    }
  }

  #failCall(id: number, error: unknown): void {
    this.#takeWaiter(id)?.reject(error);
    this.#runBatch(() => this.#device.cancel(id));
  }

  /** Gives the device an event, delivers its replies, and schedules its next timeout. */
  #runBatch(action: (now: number) => void): void {
    if (this.#isClosed) {
      return;
    }
    action(performance.now());
    const expiry = this.#device.deliverEvents();
    // An early timeout is harmless, so a running timer is only ever shortened.
    if (expiry < this.#timerExpiry) {
      const now = performance.now();
      const delayMs = Math.min(Math.max(Math.ceil(expiry - now), 0), MAX_TIMER_DELAY_MS);
      this.#timerExpiry = Math.min(expiry, now + delayMs);
      this.#replaceTimer(() => this.#handleTimer(now + delayMs), delayMs);
    }
    this.#updateKeepAlive();
  }

  #handleTimer(scheduledTime: number): void {
    if (performance.now() - scheduledTime > INPUT_GRACE_MS) {
      // Otherwise calls would time out although their replies are in the socket.
      this.#replaceTimer(() => this.#handleTimer(Number.POSITIVE_INFINITY), INPUT_GRACE_MS);
      this.#updateKeepAlive();
    } else {
      this.#timerExpiry = Number.POSITIVE_INFINITY;
      this.#runBatch((now) => this.#device.handleTimeout(now));
    }
  }

  #replaceTimer(callback: () => void, delayMs: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(callback, delayMs);
  }

  /** Only this timer keeps a Node.js process running, and only while a call is pending. */
  #updateKeepAlive(): void {
    if (this.#waiters.size > 0) {
      this.#timer?.ref?.();
    } else {
      this.#timer?.unref?.();
    }
  }

  #isAwaitingConnection(): boolean {
    return this.#waiters.size > 0 && !this.#device.isConnected();
  }

  #scheduleDiagnosis(): void {
    if (this.#isAwaitingConnection() && !this.#isDiagnosing) {
      this.#isDiagnosing = true;
      startTimer(() => this.#failUnrecoverableCalls(), DIAGNOSIS_DELAY_MS);
    }
  }

  /**
   * Calls wait through an outage for 3 s. A refused token or a wrong address will not recover, so
   * this fails the calls early, with the cause.
   */
  async #failUnrecoverableCalls(): Promise<void> {
    const links = this.#isAwaitingConnection() ? this.#links : [];
    const errors = await Promise.all(links.map((link) => link.diagnoseConnection()));
    this.#isDiagnosing = false;
    const error = errors.find((error) => !error?.retryable) ?? errors[0];
    if (error === undefined || errors.includes(undefined)) {
      if (!this.#hasEverConnected) {
        this.#scheduleDiagnosis();
      }
    } else if (this.#isAwaitingConnection() && !(this.#hasEverConnected && error.retryable)) {
      for (const id of [...this.#waiters.keys()]) {
        this.#failCall(id, error);
      }
    }
  }
}
