package nearfield;

import com.sun.jna.Function;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.util.Objects;

/** Bytes that travel apart from the parameters, and only if the executor needs them. */
public final class Blob implements Input {

  /** The native library frees its copy itself, without calling into the JVM. */
  private static final Function FREE = com.sun.jna.NativeLibrary.getProcess().getFunction("free");

  /** Only a pending request holds a native copy, since the collector would ignore its size. */
  private final byte[] content;

  /** Copies {@code content}. A request may have 64 MiB of blobs. */
  public Blob(byte[] content) {
    this(content, true);
  }

  private Blob(byte[] content, boolean isCopied) {
    this.content = isCopied ? content.clone() : Objects.requireNonNull(content, "content");
  }

  /**
   * Returns a blob without copying {@code content}. Each method of {@link Client} reads the array
   * before it returns, so change it only once you no longer use the blob or its requests.
   */
  public static Blob wrap(byte[] content) {
    return new Blob(content, false);
  }

  /** Hashes the content, and returns the SHA-256 in hex, as parameters in JSON text spell it. */
  public String getSha256() {
    try (NativeBlobs blobs = new NativeBlobs()) {
      return blobs.addInput(this);
    }
  }

  Pointer createNativeBlob() {
    long address = Native.malloc(content.length + 1L);
    if (address == 0) {
      throw new OutOfMemoryError("cannot allocate a blob of " + content.length + " bytes");
    }
    Pointer copy = new Pointer(address);
    copy.write(0, content, 0, content.length);
    return Conversions.createObject(blob ->
      NativeLibrary.INSTANCE.blobWrap(copy, content.length, FREE, copy, blob)
    );
  }
}
