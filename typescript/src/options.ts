import type { Input } from "./params.js";
import type { Progress } from "./replies.js";

export interface ClientOptions {
  /** The device's token. With it, an address without a scheme uses TLS. */
  token?: string | undefined;
  /** The silence after which calls move to the next edge router. Default: 200. */
  silenceTimeoutMs?: number | undefined;
}

export interface CancelOptions {
  /** The time within which the promise settles. Default: 120,000. */
  deadlineMs?: number | undefined;
  /** A deployed version, which need not be active. */
  version?: string | undefined;
  /** A W3C trace context, for the request log and the function. */
  traceparent?: string | undefined;
  /** Stops the wait, but no execution that has started. The promise rejects with its reason. */
  signal?: AbortSignal | undefined;
}

export interface LookupOptions extends CancelOptions {
  /** With `false`, the result stays in the cluster, and the promise resolves to its reference. */
  content?: boolean | undefined;
}

export interface SubmitOptions extends CancelOptions {
  /** Inputs that the parameters already name by their SHA-256. */
  blobs?: Iterable<Input> | undefined;
  /** The order of service under contention. `high` needs a token right. */
  priority?: "high" | "normal" | "low" | undefined;
}

export interface CallOptions extends LookupOptions, SubmitOptions {
  /** Receives each progress report. If it throws, the call rejects with that error. */
  onProgress?: ((progress: Progress) => void) | undefined;
  /** Keeps the work queued after this call has ended without a result. */
  detach?: boolean | undefined;
  /** Uploads small blobs only when needed, for one more round trip. */
  uploadOnDemand?: boolean | undefined;
}

const cancel = ["deadlineMs", "version", "traceparent", "signal"];
const submit = [...cancel, "blobs", "priority"];

/** @internal */
export const OPTION_NAMES = {
  cancel,
  submit,
  lookup: [...cancel, "content"],
  call: [...submit, "content", "onProgress", "detach", "uploadOnDemand"],
};

/** @internal */
export type Method = keyof typeof OPTION_NAMES;

/** @internal Without this check, JavaScript would ignore a misspelled option. */
export function checkOptionNames(options: object, names: string[]): void {
  const unknownName = Object.keys(options).find((name) => !names.includes(name));
  if (unknownName !== undefined) {
    throw new TypeError(`unknown option ${unknownName}; the options are ${names.join(", ")}`);
  }
}

/** @internal */
export function checkMilliseconds(name: string, value: number, minimum: number): void {
  if (!Number.isFinite(value) || value < minimum) {
    throw new RangeError(`${name} must be a finite number of at least ${minimum}, not ${value}`);
  }
}
