package nearfield;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Parameters in JSON or CBOR. The SHA-256 of each input belongs between two fragments, so that a
 * blob is hashed only once, when the request starts.
 */
record Params(List<byte[]> fragments, List<Input> inputs) {
  static Params fromBytes(byte[] encoded) {
    return new Params(List.of(encoded), List.of());
  }

  /** Unlike {@link String#getBytes}, it does not turn an unpaired surrogate into other text. */
  static byte[] encodeText(CharSequence text) {
    try {
      ByteBuffer buffer = StandardCharsets.UTF_8.newEncoder().encode(
        CharBuffer.wrap(text.toString().toCharArray())
      );
      byte[] bytes = new byte[buffer.remaining()];
      buffer.get(bytes);
      return bytes;
    } catch (CharacterCodingException exception) {
      throw new CallException(
        ErrorCode.INVALID_PARAMS,
        "params has an unpaired surrogate",
        false,
        null
      );
    }
  }

  /** Adds the inputs to {@code blobs}, and returns the complete parameters. */
  byte[] joinFragments(NativeBlobs blobs) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.writeBytes(fragments.get(0));
    for (int index = 0; index < inputs.size(); index++) {
      output.writeBytes(blobs.addInput(inputs.get(index)).getBytes(StandardCharsets.US_ASCII));
      output.writeBytes(fragments.get(index + 1));
    }
    return output.toByteArray();
  }
}
