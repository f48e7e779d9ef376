package nearfield;

import java.util.OptionalDouble;

/**
 * The state of work that has no outcome.
 *
 * @param state whether the work is queued, running or cancelled
 * @param fraction the completed fraction of running work, if the function reports one
 * @param version the function's version that the work belongs to
 */
public record Status(State state, OptionalDouble fraction, String version) implements Reply {
  /** The order is that of {@code nearfield_state}. */
  public enum State {
    QUEUED,
    RUNNING,
    CANCELLED,
  }
}
