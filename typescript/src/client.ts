import { Driver } from "./driver.js";
import { parseEdge } from "./link.js";
import {
  type CallOptions,
  type CancelOptions,
  type ClientOptions,
  checkMilliseconds,
  checkOptionNames,
  type LookupOptions,
  type Method,
  OPTION_NAMES,
  type SubmitOptions,
} from "./options.js";
import type { Params } from "./params.js";
import type { Platform } from "./platform.js";
import { Reference, Result, type Status } from "./replies.js";
import { buildRequest } from "./request.js";

const DEFAULT_SILENCE_TIMEOUT_MS = 200;

/** One device's connection to the network. Any number of requests may be pending. */
export abstract class BaseClient {
  readonly #driver: Driver;
  readonly #platform: Platform;
  readonly #pendingReplies = new Set<Promise<unknown>>();
  #closure: Promise<void> | undefined;

  /** @internal */
  protected constructor(
    edges: string | Iterable<string>,
    { token, silenceTimeoutMs = DEFAULT_SILENCE_TIMEOUT_MS }: ClientOptions,
    createPlatform: (token: string | undefined) => Platform,
  ) {
    checkMilliseconds("silenceTimeoutMs", silenceTimeoutMs, 1);
    // A token that is read from a file ends with a line break.
    if (token !== undefined && !/^[!-~]+$/.test(token.trim())) {
      throw new TypeError("token must be printable ASCII without spaces, and not empty");
    }
    const addresses = typeof edges === "string" ? [edges] : [...edges];
    const urls = new Set(addresses.map((address) => parseEdge(address, token !== undefined).href));
    this.#platform = createPlatform(token?.trim());
    this.#driver = new Driver(
      Array.from(urls, (url) => new URL(url)),
      silenceTimeoutMs,
      this.#platform,
    );
  }

  /**
   * Returns the result of the function `name` for `params`.
   * @throws {BusyError} if the network has no capacity for the call.
   * @throws {CallError} for any other reply than a result.
   */
  call(name: string, params: Params, options: CallOptions & { content: false }): Promise<Reference>;
  call(name: string, params: Params, options?: CallOptions & { content?: true }): Promise<Result>;
  call(name: string, params: Params, options?: CallOptions): Promise<Result | Reference>;
  call(name: string, params: Params, options?: CallOptions): Promise<unknown> {
    return this.#trackRequest("call", name, params, options);
  }

  /**
   * Starts a job that survives a node's crash. Returns its state once two replicas hold the request
   * and its inputs, or else its result. `deadlineMs` limits only the wait.
   */
  submit(name: string, params: Params, options?: SubmitOptions): Promise<Result | Status> {
    return this.#trackRequest("submit", name, params, options) as Promise<Result | Status>;
  }

  /**
   * Returns the saved result, or the state of pending work. It never starts work.
   * @throws {CallError} with the saved error, or with the code `not-found`.
   */
  lookup(
    name: string,
    params: Params,
    options: LookupOptions & { content: false },
  ): Promise<Reference | Status>;
  lookup(
    name: string,
    params: Params,
    options?: LookupOptions & { content?: true },
  ): Promise<Result | Status>;
  lookup(
    name: string,
    params: Params,
    options?: LookupOptions,
  ): Promise<Result | Reference | Status>;
  lookup(name: string, params: Params, options?: LookupOptions): Promise<unknown> {
    return this.#trackRequest("lookup", name, params, options);
  }

  /**
   * Cancels pending work. Its callers get the error `cancelled`.
   * @throws {CallError} with `not-found` if no work is pending, and with `forbidden` if it is
   * running or has another caller, unless the token has that right.
   */
  async cancel(name: string, params: Params, options?: CancelOptions): Promise<void> {
    await this.#trackRequest("cancel", name, params, options);
  }

  /** Refuses new requests, waits for the pending ones, and closes the connection. */
  close(): Promise<void> {
    this.#closure ??= Promise.allSettled(this.#pendingReplies).then(() => this.#driver.close());
    return this.#closure;
  }

  async #trackRequest(method: Method, name: string, params: Params, options: CallOptions = {}) {
    if (this.#closure !== undefined) {
      throw new Error("the client is closed");
    }
    checkOptionNames(options, OPTION_NAMES[method]);
    const reply = this.#sendRequest(method, name, params, { ...options });
    this.#pendingReplies.add(reply);
    try {
      return await reply;
    } finally {
      this.#pendingReplies.delete(reply);
    }
  }

  async #sendRequest(method: Method, name: string, params: Params, options: CallOptions) {
    const request = await buildRequest(this.#platform, method, name, params, options);
    try {
      const reply = await this.#driver.sendRequest(request, options);
      return reply instanceof Result && options.content === false
        ? new Reference(new TextDecoder().decode(reply.content))
        : reply;
    } finally {
      request.free();
    }
  }
}
