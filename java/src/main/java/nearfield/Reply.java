package nearfield;

/** What a submission or a lookup returns: a {@link Result}, or the {@link Status} of the work. */
public sealed interface Reply permits Result, Status {}
