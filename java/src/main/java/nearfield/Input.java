package nearfield;

/** What supplies one blob. Inside a map of parameters, it stands for its SHA-256 in hex. */
public sealed interface Input permits Blob, Reference, Result {}
