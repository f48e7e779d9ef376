package nearfield;

import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.util.LinkedHashMap;
import java.util.Map;
import nearfield.NativeLibrary.BlobFields;

/** The C objects for the inputs of one request. */
final class NativeBlobs implements AutoCloseable {

  private final Map<Input, Pointer> blobs = new LinkedHashMap<>();

  /** Returns the SHA-256 of {@code input} in hex. */
  String addInput(Input input) {
    return new BlobFields(blobs.computeIfAbsent(input, NativeBlobs::createBlob)).sha256;
  }

  private static Pointer createBlob(Input input) {
    if (input instanceof Blob blob) {
      return blob.createNativeBlob();
    } else if (input instanceof Result result) {
      return result.createNativeBlob();
    }
    return Reference.createNativeBlob(input.toString());
  }

  int getCount() {
    return blobs.size();
  }

  /** Returns a C array of the blobs. It has a spare element, since JNA refuses a size of 0. */
  Memory createArray() {
    Memory array = new Memory((blobs.size() + 1L) * Native.POINTER_SIZE);
    array.write(0, blobs.values().toArray(Pointer[]::new), 0, blobs.size());
    return array;
  }

  @Override
  public void close() {
    blobs.values().forEach(NativeLibrary.INSTANCE::blobFree);
  }
}
