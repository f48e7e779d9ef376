package nearfield;

/** Why a request has no result. All clients share these codes. */
public enum ErrorCode {
  /** There is no capacity. The exception is a {@link BusyException}. */
  BUSY,
  /** The request is malformed. */
  INVALID_PARAMS,
  /** The function or the version is not deployed. */
  UNKNOWN_FUNCTION,
  /** The parameters or the blobs exceed their limit. */
  TOO_LARGE,
  /** The function failed or exceeded its {@code max_runtime}. */
  FUNCTION_ERROR,
  /** No device supplied a blob that the parameters name, or a referenced result does not exist. */
  MISSING_BLOB,
  /** The request's worker or node crashed in every attempt. */
  ATTEMPTS_EXHAUSTED,
  /** There is no connection, route or quorum, or the function had a transient error. */
  UNAVAILABLE,
  /** The work showed no progress for 3 s. */
  PROGRESS_TIMEOUT,
  /** The deadline passed. */
  DEADLINE_EXCEEDED,
  /** The token is missing, invalid, expired or revoked. */
  UNAUTHENTICATED,
  /** The token does not allow the request. */
  FORBIDDEN,
  /** A lookup or a cancellation found no such request. */
  NOT_FOUND,
  /** The work was cancelled. */
  CANCELLED,
}
