package nearfield;

import com.sun.jna.Memory;
import com.sun.jna.Pointer;

/** Bytes that travel apart from the parameters, and only if the executor needs them. */
public final class Blob implements Input {

  // Native memory is allocated only while a request starts, since the collector ignores its size.
  private final byte[] content;

  /** Copies {@code content}. A request may have 64 MiB of blobs. */
  public Blob(byte[] content) {
    this.content = content.clone();
  }

  /** Hashes the content, and returns the SHA-256 in hex, as parameters in JSON text spell it. */
  public String getSha256() {
    try (NativeBlobs blobs = new NativeBlobs()) {
      return blobs.addInput(this);
    }
  }

  Pointer createNativeBlob() {
    try (Memory memory = Conversions.copyToNative(content)) {
      return Conversions.createObject(blob ->
        NativeLibrary.INSTANCE.blobNew(memory, content.length, blob)
      );
    }
  }
}
