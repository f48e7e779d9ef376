package nearfield;

/** The order of service under contention. */
public enum Priority {
  LOW,
  NORMAL,
  /** Needs a token with that right. */
  HIGH,
}
