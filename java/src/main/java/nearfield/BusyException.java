package nearfield;

import java.time.Duration;

/** The network refused the request for lack of capacity. */
public final class BusyException extends CallException {

  private static final long serialVersionUID = 1;

  private final Duration retryAfter;

  BusyException(String message, String node, Duration retryAfter) {
    super(ErrorCode.BUSY, message, true, node);
    this.retryAfter = retryAfter;
  }

  /** Returns how long to wait before a retry. */
  public Duration getRetryAfter() {
    return retryAfter;
  }
}
