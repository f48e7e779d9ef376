package nearfield;

import com.sun.jna.Pointer;
import nearfield.NativeLibrary.BlobFields;

/**
 * Names a saved result, which a request can supply as a blob without uploading it. {@link
 * #toString} and {@link #parse} convert it to and from text.
 */
public final class Reference implements Input {

  private final String text;
  private final String sha256;
  private final long length;
  private final String function;
  private final String version;

  /** Frees {@code blob}. */
  Reference(Pointer blob) {
    BlobFields fields = new BlobFields(blob);
    NativeLibrary.INSTANCE.blobFree(blob);
    text = fields.reference;
    sha256 = fields.sha256;
    length = fields.size;
    function = fields.function;
    version = fields.version;
  }

  /**
   * Returns the reference that {@code text} spells.
   *
   * @throws CallException with {@link ErrorCode#INVALID_PARAMS} if {@code text} is malformed
   */
  public static Reference parse(String text) {
    return new Reference(createNativeBlob(Conversions.checkText("text", text)));
  }

  static Pointer createNativeBlob(String text) {
    return Conversions.createObject(blob -> NativeLibrary.INSTANCE.blobFromReference(text, blob));
  }

  /** Returns the SHA-256 of the result's content, in hex. */
  public String getSha256() {
    return sha256;
  }

  /** Returns the length of the result's content, in bytes. */
  public long getLength() {
    return length;
  }

  public String getFunction() {
    return function;
  }

  public String getVersion() {
    return version;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Reference reference && text.equals(reference.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  @Override
  public String toString() {
    return text;
  }
}
