package nearfield;

import java.util.Locale;
import java.util.Optional;

/** A request ended without a result. */
public class CallException extends RuntimeException {

  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final boolean retryable;
  private final String node;

  CallException(ErrorCode code, String message, boolean retryable, String node) {
    super(code.name().toLowerCase(Locale.ROOT).replace('_', '-') + ": " + message);
    this.code = code;
    this.retryable = retryable;
    this.node = node;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns whether the same request can succeed later. A retry never repeats work. */
  public boolean isRetryable() {
    return retryable;
  }

  /** Returns the node that failed or refused, if it is known. */
  public Optional<String> getNode() {
    return Optional.ofNullable(node);
  }
}
