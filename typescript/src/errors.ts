/** Why a request has no result. */
export type ErrorCode =
  | "busy"
  | "invalid-params"
  | "unknown-function"
  | "too-large"
  | "function-error"
  | "missing-blob"
  | "attempts-exhausted"
  | "unavailable"
  | "progress-timeout"
  | "deadline-exceeded"
  | "unauthenticated"
  | "forbidden"
  | "not-found"
  | "cancelled";

/** A request ended without a result. */
export class CallError extends Error {
  override name = "CallError";

  /**
   * @param retryable Whether the same call can succeed later. A retry never repeats work.
   * @param node The node that failed or refused, if it is known.
   */
  constructor(
    readonly code: ErrorCode,
    message: string,
    readonly retryable = false,
    readonly node?: string,
  ) {
    super(message);
  }
}

/** The network refused the request for lack of capacity. Retry after `retryAfterMs`. */
export class BusyError extends CallError {
  override name = "BusyError";

  constructor(
    message: string,
    readonly retryAfterMs: number,
    node?: string,
  ) {
    super("busy", message, true, node);
  }
}

interface ErrorBody {
  error: {
    code: ErrorCode;
    message: string;
    retryable: boolean;
    retry_after_ms?: number;
    node?: string;
  };
}

/** @internal Converts the JSON error body of the HTTP interface, which the core also uses. */
export function parseErrorBody(body: string): CallError {
  const { error } = JSON.parse(body) as ErrorBody;
  return error.code === "busy"
    ? new BusyError(error.message, error.retry_after_ms ?? 0, error.node)
    : new CallError(error.code, error.message, error.retryable, error.node);
}
