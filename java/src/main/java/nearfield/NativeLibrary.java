package nearfield;

import com.sun.jna.Callback;
import com.sun.jna.FunctionMapper;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import com.sun.jna.Structure;
import com.sun.jna.Structure.FieldOrder;
import com.sun.jna.ptr.LongByReference;
import com.sun.jna.ptr.PointerByReference;
import java.util.Locale;
import java.util.Map;

/** The declarations of {@code nearfield.h} for 64-bit platforms, with names in camel case. */
interface NativeLibrary extends Library {
  FunctionMapper NAME_MAPPER = (library, method) ->
    "nearfield_" + method.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT);

  /** JNA also applies a field of this name to the nested structures. */
  Map<String, Object> OPTIONS = Map.of(
    OPTION_FUNCTION_MAPPER,
    NAME_MAPPER,
    OPTION_STRING_ENCODING,
    "UTF-8"
  );

  NativeLibrary INSTANCE = Native.load("nearfield-java", NativeLibrary.class, OPTIONS);

  void errorFree(Pointer error);

  Pointer clientNew(ClientOptions options, PointerByReference client);

  Pointer clientFromDataDirectory(String dataDirectory, PointerByReference client);

  Pointer clientFromEnvironment(PointerByReference client);

  void clientFree(Pointer client);

  void replyFree(Pointer reply);

  Pointer blobWrap(
    Pointer content,
    long size,
    Pointer release,
    Pointer context,
    PointerByReference blob
  );

  Pointer blobFromReply(ReplyFields reply, PointerByReference blob);

  Pointer blobFromReference(String reference, PointerByReference blob);

  void blobFree(Pointer blob);

  Pointer start(
    Pointer client,
    int method,
    RequestFields request,
    ReplyCallback onReply,
    LongByReference id
  );

  Pointer abandon(Pointer client, long requestId);

  Pointer canonicalize(Pointer params, long paramsSize, PointerByReference canonical);

  void bufferFree(Pointer buffer);

  /** The ordinals are those of {@code nearfield_method}. */
  enum Method {
    CALL,
    SUBMIT,
    LOOKUP,
    CANCEL,
  }

  interface ProgressCallback extends Callback {
    void invoke(long context, float fraction);
  }

  interface ReplyCallback extends Callback {
    void invoke(long context, Pointer reply, Pointer error);
  }

  @FieldOrder({ "code", "codeName", "message", "node", "retryAfterMs", "retryable" })
  final class ErrorFields extends Structure {

    public int code;
    public String codeName;
    public String message;
    public String node;
    public int retryAfterMs;
    public byte retryable;

    ErrorFields(Pointer pointer) {
      super(pointer);
      read();
    }
  }

  @FieldOrder({ "edges", "caFile", "token", "silenceTimeoutMs" })
  final class ClientOptions extends Structure {

    public String edges;
    public String caFile;
    public String token;
    public int silenceTimeoutMs;
  }

  @FieldOrder({
    "state",
    "fraction",
    "function",
    "version",
    "paramsSha256",
    "nameDigest",
    "content",
    "contentSize",
    "source",
    "node",
    "site",
    "stageTimesUs",
    "omitContent",
  })
  final class ReplyFields extends Structure {

    public int state;
    public float fraction;
    public String function;
    public String version;
    public String paramsSha256;
    public byte[] nameDigest = new byte[32];
    public Pointer content;
    public long contentSize;
    public String source;
    public String node;
    public String site;
    public int[] stageTimesUs = new int[5];
    public byte omitContent;

    ReplyFields() {}

    ReplyFields(Pointer pointer) {
      super(pointer);
      read();
    }
  }

  @FieldOrder({ "sha256", "size", "reference", "function", "version" })
  final class BlobFields extends Structure {

    public String sha256;
    public long size;
    public String reference;
    public String function;
    public String version;

    BlobFields(Pointer pointer) {
      super(pointer);
      read();
    }
  }

  @FieldOrder({
    "function",
    "params",
    "paramsSize",
    "blobs",
    "blobCount",
    "deadlineMs",
    "priority",
    "version",
    "traceparent",
    "detach",
    "omitContent",
    "uploadOnDemand",
    "onProgress",
    "context",
  })
  final class RequestFields extends Structure {

    public String function;
    public Pointer params;
    public long paramsSize;
    public Pointer blobs;
    public long blobCount;
    public int deadlineMs;
    public int priority;
    public String version;
    public String traceparent;
    public byte detach;
    public byte omitContent;
    public byte uploadOnDemand;
    public ProgressCallback onProgress;
    public long context;
  }

  @FieldOrder({ "content", "size" })
  final class BufferFields extends Structure {

    public Pointer content;
    public long size;

    BufferFields(Pointer pointer) {
      super(pointer);
      read();
    }
  }
}
