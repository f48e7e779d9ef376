package nearfield;

import com.sun.jna.Memory;
import com.sun.jna.Pointer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import nearfield.NativeLibrary.BufferFields;
import nearfield.NativeLibrary.RequestFields;

/**
 * A function name with parameters and options. It is immutable: it copies its parameters, and each
 * {@code with} method returns a new request.
 */
public final class Request {

  private final String function;
  private final Params params;
  private final Options options;

  /** Zero selects the default, as in C. Only {@link #copyWith} changes it, before it is shared. */
  private static final class Options implements Cloneable {

    List<Input> blobs = List.of();
    int deadlineMs;
    Priority priority = Priority.NORMAL;
    String version;
    String traceparent;
    boolean detach;
    boolean omitContent;
    boolean uploadOnDemand;
    Consumer<Progress> progressListener;

    @Override
    public Options clone() {
      try {
        return (Options) super.clone();
      } catch (CloneNotSupportedException exception) {
        throw new AssertionError(exception);
      }
    }
  }

  private Request(String function, Params params, Options options) {
    this.function = Conversions.checkText("function", function);
    this.params = params;
    this.options = options;
  }

  /**
   * Returns a request whose parameters are a map. Values may be null, strings, booleans, numbers,
   * maps, lists, arrays and {@link Input} objects, which are attached.
   *
   * @throws CallException with {@link ErrorCode#INVALID_PARAMS} for any other value
   */
  public static Request of(String function, Map<String, ?> params) {
    return new Request(function, JsonWriter.convertMap(params), new Options());
  }

  /** Returns a request whose parameters are JSON text. */
  public static Request of(String function, String params) {
    return new Request(function, Params.fromBytes(Params.encodeText(params)), new Options());
  }

  /** Returns a request whose parameters are JSON or CBOR bytes. */
  public static Request of(String function, byte[] params) {
    return new Request(function, Params.fromBytes(params.clone()), new Options());
  }

  /** Supplies the blobs that the parameters name by SHA-256, besides those inside a map. */
  public Request withBlobs(Input... blobs) {
    return copyWith(copy -> copy.blobs = List.of(blobs));
  }

  /** Sets the time within which the request gets its one reply. The default is 120 s. */
  public Request withDeadline(Duration deadline) {
    return copyWith(
      copy -> copy.deadlineMs = Conversions.convertToMilliseconds("deadline", deadline)
    );
  }

  /** Sets the order of service under contention. */
  public Request withPriority(Priority priority) {
    return copyWith(copy -> copy.priority = Objects.requireNonNull(priority, "priority"));
  }

  /** Names a deployed version, which need not be active. */
  public Request withVersion(String version) {
    return copyWith(copy -> copy.version = Conversions.checkText("version", version));
  }

  /** Sets the W3C trace context, for the request log and the function. */
  public Request withTraceparent(String traceparent) {
    return copyWith(copy -> copy.traceparent = Conversions.checkText("traceparent", traceparent));
  }

  /** With true, the work stays queued after this call has ended without a result. */
  public Request withDetach(boolean detach) {
    return copyWith(copy -> copy.detach = detach);
  }

  /** With false, the output stays in the cluster, and the result has only its reference. */
  public Request withContent(boolean content) {
    return copyWith(copy -> copy.omitContent = !content);
  }

  /** With true, small blobs are uploaded only when they are needed, for one more round trip. */
  public Request withUploadOnDemand(boolean uploadOnDemand) {
    return copyWith(copy -> copy.uploadOnDemand = uploadOnDemand);
  }

  /**
   * Passes each progress report to {@code listener}, in order and before the reply. It runs in the
   * thread of a blocking call, and otherwise in a pool thread. Its exception fails the call.
   */
  public Request withProgressListener(Consumer<Progress> listener) {
    return copyWith(copy -> copy.progressListener = Objects.requireNonNull(listener, "listener"));
  }

  /**
   * Returns the canonical CBOR of the parameters. Two calls to a function merge if it is equal.
   *
   * @throws CallException if the parameters are invalid or too large
   */
  public byte[] canonicalizeParams() {
    byte[] encoded;
    try (NativeBlobs blobs = new NativeBlobs()) {
      encoded = params.joinFragments(blobs);
    }
    try (Memory memory = Conversions.copyToNative(encoded)) {
      Pointer buffer = Conversions.createObject(output ->
        NativeLibrary.INSTANCE.canonicalize(memory, encoded.length, output)
      );
      try {
        BufferFields fields = new BufferFields(buffer);
        return fields.content.getByteArray(0, Math.toIntExact(fields.size));
      } finally {
        NativeLibrary.INSTANCE.bufferFree(buffer);
      }
    }
  }

  /** Returns null if there is none. */
  Consumer<Progress> getProgressListener() {
    return options.progressListener;
  }

  /** Passes the C form of this request to {@code action}, and then frees its blobs. */
  void visitNativeRequest(Consumer<RequestFields> action) {
    try (NativeBlobs blobs = new NativeBlobs()) {
      byte[] encoded = params.joinFragments(blobs);
      options.blobs.forEach(blobs::addInput);
      try (
        Memory nativeParams = Conversions.copyToNative(encoded);
        Memory blobArray = blobs.createArray()
      ) {
        RequestFields fields = new RequestFields();
        fields.function = function;
        fields.params = nativeParams;
        fields.paramsSize = encoded.length;
        fields.blobs = blobArray;
        fields.blobCount = blobs.getCount();
        fields.deadlineMs = options.deadlineMs;
        fields.priority = options.priority.ordinal() - Priority.NORMAL.ordinal();
        fields.version = options.version;
        fields.traceparent = options.traceparent;
        fields.detach = (byte) (options.detach ? 1 : 0);
        fields.omitContent = (byte) (options.omitContent ? 1 : 0);
        fields.uploadOnDemand = (byte) (options.uploadOnDemand ? 1 : 0);
        action.accept(fields);
      }
    }
  }

  private Request copyWith(Consumer<Options> change) {
    Options copy = options.clone();
    change.accept(copy);
    return new Request(function, params, copy);
  }
}
