package nearfield;

import com.sun.jna.Memory;
import com.sun.jna.Pointer;
import com.sun.jna.ptr.PointerByReference;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.function.Function;
import nearfield.NativeLibrary.ErrorFields;

/** Converts values between Java and the C interface. */
final class Conversions {

  private static final Duration MAX_DURATION = Duration.ofMillis(0xffff_ffffL);

  private Conversions() {}

  /** Frees {@code error}, and returns its exception. */
  static RuntimeException consumeError(Pointer error) {
    ErrorFields fields = new ErrorFields(error);
    NativeLibrary.INSTANCE.errorFree(error);
    return switch (fields.codeName) {
      case "invalid-argument" -> new IllegalArgumentException(fields.message);
      case "system" -> new UncheckedIOException(fields.message, new IOException(fields.message));
      case "closed", "abandoned" -> new IllegalStateException(fields.message);
      case "busy" -> new BusyException(
        fields.message,
        fields.node,
        Duration.ofMillis(Integer.toUnsignedLong(fields.retryAfterMs))
      );
      default -> new CallException(
        parseConstant(ErrorCode.class, fields.codeName),
        fields.message,
        fields.retryable != 0,
        fields.node
      );
    };
  }

  static void checkError(Pointer error) {
    if (error != null) {
      throw consumeError(error);
    }
  }

  /** Returns the output of a C function that returns an error. The caller owns it. */
  static Pointer createObject(Function<PointerByReference, Pointer> function) {
    PointerByReference output = new PointerByReference();
    checkError(function.apply(output));
    return output.getValue();
  }

  static <T extends Enum<T>> T parseConstant(Class<T> type, String name) {
    return Enum.valueOf(type, name.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  /** Returns {@code text}, unless C would truncate it. */
  static String checkText(String name, String text) {
    if (Objects.requireNonNull(text, name).indexOf('\0') >= 0) {
      throw new IllegalArgumentException(name + " contains a NUL character");
    }
    return text;
  }

  /** Returns unsigned milliseconds. They are at least 1, because 0 selects the default in C. */
  static int convertToMilliseconds(String name, Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException(name + " must not be negative, but is " + duration);
    }
    return (int) Math.max(
      1,
      (duration.compareTo(MAX_DURATION) < 0 ? duration : MAX_DURATION).toMillis()
    );
  }

  static OptionalDouble convertFraction(float fraction) {
    return fraction < 0 ? OptionalDouble.empty() : OptionalDouble.of(fraction);
  }

  /** Returns a copy of {@code bytes} that ends with NUL, so an empty one is also a C string. */
  static Memory copyToNative(byte[] bytes) {
    Memory memory = new Memory(bytes.length + 1L);
    memory.write(0, bytes, 0, bytes.length);
    memory.setByte(bytes.length, (byte) 0);
    return memory;
  }
}
