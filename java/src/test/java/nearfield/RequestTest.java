package nearfield;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class RequestTest {

  private static final String FUNCTION = "/test/echo";
  private static final String ABC_SHA256 =
    "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

  private static byte[] canonicalizeValue(Object value) {
    return Request.of(FUNCTION, Collections.singletonMap("v", value)).canonicalizeParams();
  }

  private static void assertEqualsJson(String json, Object value) {
    byte[] expected = Request.of(FUNCTION, "{\"v\":" + json + "}").canonicalizeParams();
    assertArrayEquals(expected, canonicalizeValue(value), json);
  }

  private static void assertInvalid(String text, Executable action) {
    CallException exception = assertThrows(CallException.class, action);
    assertEquals(ErrorCode.INVALID_PARAMS, exception.getCode());
    assertTrue(exception.getMessage().contains(text), exception.getMessage());
  }

  @Test
  void mapsJsonAndCborHaveOneCanonicalForm() {
    byte[] cbor = HexFormat.of().parseHex("a2616102616201");
    assertArrayEquals(cbor, Request.of(FUNCTION, Map.of("b", 1.0, "a", 2L)).canonicalizeParams());
    assertArrayEquals(cbor, Request.of(FUNCTION, "{\"b\": 1, \"a\": 2}").canonicalizeParams());
    assertArrayEquals(cbor, Request.of(FUNCTION, cbor).canonicalizeParams());
  }

  @Test
  void valuesEqualTheirJson() {
    assertEqualsJson(
      "[null,true,-1,2,{}]",
      Arrays.asList(null, true, (byte) -1, (short) 2, Map.of())
    );
    assertEqualsJson("[[1,2],[]]", new int[][] { { 1, 2 }, {} });
    assertEqualsJson("\"\\\"\\\\\\n\\u0000\\u00e9\\ud83d\\ude00\"", "\"\\\n\0é😀");
    assertEqualsJson("18446744073709551615", new BigInteger("18446744073709551615"));
    assertEqualsJson("1700000000.1234568", new BigDecimal("1700000000.1234568"));
    assertEqualsJson("\"" + ABC_SHA256 + "\"", new Blob(new byte[] { 'a', 'b', 'c' }));
  }

  @Test
  void doublesEqualTheirShortestSpelling() {
    assertEqualsJson("-0.0", -0.0);
    assertEqualsJson("0.10000000149011612", 0.1f);
    assertEqualsJson("5e-324", Double.MIN_VALUE);
    assertEqualsJson("1.7976931348623157e308", Double.MAX_VALUE);
    assertEqualsJson("2e23", 2e23);
    assertEqualsJson("1e20", 1e20);
    assertEqualsJson("1.152921504606847e18", 0x1p60);
    assertEqualsJson("-9.223372036854776e18", -0x1p63);
    assertEqualsJson("1.8446744073709552e19", 0x1p64);
    Random random = new Random(1);
    for (int index = 0; index < 2000; index++) {
      double value = Math.scalb(random.nextDouble(), random.nextInt(-1070, 52));
      byte[] cbor = HexFormat.of().parseHex(
        "a16176fb%016x".formatted(Double.doubleToLongBits(value))
      );
      assertArrayEquals(Request.of(FUNCTION, cbor).canonicalizeParams(), canonicalizeValue(value));
    }
  }

  @Test
  void valuesWithoutOneIdentityAreRefused() {
    Map<String, Object> cycle = new HashMap<>();
    cycle.put("self", cycle);
    assertInvalid("64 levels", () -> canonicalizeValue(cycle));
    assertInvalid("params[v][1]: NaN", () -> canonicalizeValue(List.of(1, Double.NaN)));
    assertInvalid("key 1 is not a String", () -> canonicalizeValue(Map.of(1, 2)));
    assertInvalid("is not a parameter type", () -> canonicalizeValue(Set.of(1, 2)));
    assertInvalid("use a Blob", () -> canonicalizeValue(new byte[1]));
    assertInvalid("surrogate", () -> canonicalizeValue("\ud800"));
    assertInvalid("surrogate", () -> Request.of(FUNCTION, "{\"v\":\"\ud800\"}"));
    assertInvalid("", () -> Request.of(FUNCTION, "{}\0").canonicalizeParams());
    assertInvalid("", () -> Request.of(FUNCTION, new byte[0]).canonicalizeParams());
    assertInvalid("", () -> Reference.parse("invalid"));
  }

  @Test
  void invalidOptionsAreRefused() {
    Request request = Request.of(FUNCTION, "{}");
    assertThrows(IllegalArgumentException.class, () -> Request.of(FUNCTION + "\0other", "{}"));
    assertThrows(IllegalArgumentException.class, () -> request.withVersion("1\0"));
    assertThrows(IllegalArgumentException.class, () -> request.withDeadline(Duration.ofNanos(-1)));
    assertThrows(NullPointerException.class, () -> request.withPriority(null));
  }

  @Test
  void requestIgnoresLaterChangesToItsArguments() {
    byte[] frame = { 'a', 'b', 'c' };
    Blob blob = new Blob(frame);
    Map<String, Object> params = new HashMap<>(Map.of("v", blob));
    Request request = Request.of(FUNCTION, params);
    frame[0] = 0;
    params.clear();
    assertEquals(ABC_SHA256, blob.getSha256());
    assertArrayEquals(canonicalizeValue(ABC_SHA256), request.canonicalizeParams());
  }
}
