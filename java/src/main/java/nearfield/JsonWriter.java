package nearfield;

import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Converts a map to plain JSON, which the native library then canonicalizes. */
final class JsonWriter {

  /** The limit of the canonical form. It also ends the recursion into a map that holds itself. */
  private static final int MAX_DEPTH = 64;

  /** A double preserves every decimal with this many digits. */
  private static final int EXACT_DIGIT_COUNT = 15;

  private final StringBuilder fragment = new StringBuilder();
  private final List<byte[]> fragments = new ArrayList<>();
  private final List<Input> inputs = new ArrayList<>();

  /** The keys and indexes that lead to the current value. */
  private final Deque<Object> path = new ArrayDeque<>();

  private JsonWriter() {}

  static Params convertMap(Map<String, ?> map) {
    JsonWriter writer = new JsonWriter();
    writer.writeMap(map);
    writer.finishFragment();
    return new Params(writer.fragments, writer.inputs);
  }

  private void finishFragment() {
    fragments.add(Params.encodeText(fragment));
    fragment.setLength(0);
  }

  private void writeElement(Object subscript, Object value) {
    if (path.size() == MAX_DEPTH) {
      throw createException("the nesting exceeds " + MAX_DEPTH + " levels");
    }
    path.addLast(subscript);
    writeValue(value);
    path.removeLast();
  }

  private void writeValue(Object value) {
    if (value instanceof String text) {
      writeString(text);
    } else if (value == null || value instanceof Boolean || isExactNumber(value)) {
      fragment.append(value);
    } else if (value instanceof Double || value instanceof Float) {
      writeDouble(((Number) value).doubleValue());
    } else if (value instanceof Map<?, ?> map) {
      writeMap(map);
    } else if (value instanceof List<?> list) {
      writeList(list);
    } else if (value instanceof Input input) {
      fragment.append('"');
      finishFragment();
      inputs.add(input);
      fragment.append('"');
    } else if (value instanceof byte[]) {
      throw createException("byte[] is not a parameter type; use a Blob, or parameters in CBOR");
    } else if (value.getClass().isArray()) {
      writeList(
        IntStream.range(0, Array.getLength(value))
          .mapToObj(index -> Array.get(value, index))
          .toList()
      );
    } else {
      throw createException(value.getClass().getName() + " is not a parameter type");
    }
  }

  private static boolean isExactNumber(Object value) {
    return (
      value instanceof Integer ||
      value instanceof Long ||
      value instanceof Short ||
      value instanceof Byte ||
      value instanceof BigInteger ||
      value instanceof BigDecimal
    );
  }

  private void writeMap(Map<?, ?> map) {
    fragment.append('{');
    String separator = "";
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      if (!(entry.getKey() instanceof String key)) {
        throw createException("key " + entry.getKey() + " is not a String");
      }
      fragment.append(separator);
      writeString(key);
      fragment.append(':');
      writeElement(key, entry.getValue());
      separator = ",";
    }
    fragment.append('}');
  }

  private void writeList(List<?> list) {
    fragment.append('[');
    int index = 0;
    for (Object element : list) {
      fragment.append(index == 0 ? "" : ",");
      writeElement(index++, element);
    }
    fragment.append(']');
  }

  private void writeString(String text) {
    fragment.append('"');
    for (char character : text.toCharArray()) {
      if (character < ' ') {
        fragment.append("\\u%04x".formatted((int) character));
      } else {
        fragment.append(character == '"' || character == '\\' ? "\\" : "").append(character);
      }
    }
    fragment.append('"');
  }

  /**
   * Writes the shortest digits that identify {@code value}, as other languages do. Java 17's {@link
   * Double#toString} can write more, which from 2^53 on name another integer.
   */
  private void writeDouble(double value) {
    if (!Double.isFinite(value)) {
      throw createException(value + " is not a finite number");
    } else if (value == 0) {
      fragment.append(value);
      return;
    }
    BigDecimal exact = new BigDecimal(value);
    BigDecimal rounded;
    int digitCount = EXACT_DIGIT_COUNT;
    do {
      rounded = exact.round(new MathContext(digitCount++, RoundingMode.HALF_EVEN));
    } while (rounded.doubleValue() != value);
    fragment.append(rounded);
  }

  private CallException createException(String reason) {
    String subscripts = path
      .stream()
      .map(key -> "[" + key + "]")
      .collect(Collectors.joining());
    return new CallException(
      ErrorCode.INVALID_PARAMS,
      "params" + subscripts + ": " + reason,
      false,
      null
    );
  }
}
