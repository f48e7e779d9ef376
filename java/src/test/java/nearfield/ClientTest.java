package nearfield;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

/** Runs under {@code c/tests/with-cluster.sh}. */
@Timeout(120)
class ClientTest {

  private static final String ECHO = "/test/echo";
  private static final String SLEEP = "/test/sleep";
  private static final String READ_BLOB = "/test/read-blob";
  private static final Path DATA_DIRECTORY = Path.of(getClusterVariable("TEST_DATA_DIRECTORY"));
  private static final Path CA_FILE = DATA_DIRECTORY.resolve("credentials/authority.pem");
  private static final List<String> EDGES = List.of(getClusterVariable("TEST_EDGES").split(","));

  private Client client;

  private static String getClusterVariable(String name) {
    return Objects.requireNonNull(System.getenv(name), "run Maven under c/tests/with-cluster.sh");
  }

  private static CallException assertFails(ErrorCode code, Executable action) {
    CallException exception = assertThrows(CallException.class, action);
    assertEquals(code, exception.getCode(), exception.getMessage());
    return exception;
  }

  @BeforeEach
  void createClient() throws IOException {
    String token = Files.readString(DATA_DIRECTORY.resolve("credentials/device.token"));
    client = Client.connect(EDGES, CA_FILE, token);
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void resultHasEveryField() throws Exception {
    Request request = Request.of(ECHO, Map.of("port", "Göteborg"));
    Result result = client.call(request);
    assertEquals("{\"port\":\"Göteborg\"}\n", result.getText());
    assertEquals(ECHO, result.getFunction());
    assertEquals("1", result.getVersion());
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(request.canonicalizeParams());
    assertEquals(HexFormat.of().formatHex(digest), result.getParamsSha256());
    assertEquals(Result.Source.RUN, result.getSource());
    assertTrue(result.getNode().startsWith("compute-"));
    assertNotEquals(Duration.ZERO, result.getStageTimes().get(Result.Stage.RUN));

    Request repetition = request
      .withVersion("1")
      .withPriority(Priority.LOW)
      .withDeadline(Duration.ofDays(1000))
      .withTraceparent("00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01");
    Result repeated = client.callAsync(repetition).get();
    assertEquals(result, repeated);
    assertEquals(Map.of(), repeated.getStageTimes());
    assertEquals(result, client.lookup(request));
    assertEquals(result, client.submitAsync(request).get());
  }

  @Test
  void blobsReachTheFunction() throws Exception {
    for (int size : new int[] { 0, 1, 65_536, 3_000_000 }) {
      byte[] image = new byte[size];
      new Random(size).nextBytes(image);
      Request request = Request.of(READ_BLOB, Map.of("image", new Blob(image)));
      assertArrayEquals(image, client.call(request.withUploadOnDemand(size == 1)).getContent());
    }
    Blob blob = Blob.wrap(new byte[] { 'o', 'k' });
    Request request = Request.of(READ_BLOB, "{\"image\":\"" + blob.getSha256() + "\"}");
    assertFails(ErrorCode.MISSING_BLOB, () -> client.call(request));
    assertEquals("ok", client.call(request.withBlobs(blob)).getText());
    Blob oversizedBlob = new Blob(new byte[(64 << 20) + 1]);
    assertFails(ErrorCode.TOO_LARGE, () -> client.call(request.withBlobs(oversizedBlob)));
  }

  @Test
  void referencesSupplySavedResults() throws Exception {
    Result first = client.call(Request.of(ECHO, Map.of("stage", 1)));
    Request copy = Request.of(READ_BLOB, Map.of("image", first));
    Reference reference = client.call(copy.withContent(false)).getReference();
    assertEquals(client.call(copy).getReference(), reference);
    assertEquals(first.getReference().getSha256(), reference.getSha256());
    assertEquals(first.getContent().length, reference.getLength());
    assertEquals(READ_BLOB + "@1", reference.getFunction() + "@" + reference.getVersion());
    Map<String, ?> params = Map.of("image", Reference.parse(reference.toString()), "stage", 3);
    assertEquals(first.getText(), client.call(Request.of(READ_BLOB, params)).getText());
  }

  @Test
  void failuresHaveTheCodesOfTheNetwork() {
    Request failing = Request.of("/test/fail", "{}");
    CallException exception = assertFails(ErrorCode.FUNCTION_ERROR, () -> client.call(failing));
    assertTrue(exception.getMessage().contains("unreadable label"));
    assertTrue(exception.getNode().orElseThrow().startsWith("compute-"));
    assertFalse(exception.isRetryable());
    assertTrue(
      Stream.of(exception.getStackTrace()).anyMatch(frame ->
        frame.getClassName().equals(ClientTest.class.getName())
      )
    );

    Request request = Request.of(ECHO, Map.of("never", "called"));
    assertFails(ErrorCode.UNKNOWN_FUNCTION, () -> client.call(request.withVersion("2")));
    assertFails(ErrorCode.FORBIDDEN, () -> client.call(request.withPriority(Priority.HIGH)));
    assertFails(ErrorCode.NOT_FOUND, () -> client.lookup(request));
    try (Client refusedClient = Client.connect(EDGES, CA_FILE, "invalid")) {
      assertFails(ErrorCode.UNAUTHENTICATED, () -> refusedClient.call(request));
    }
    CompletableFuture<Result> future = client.callAsync(Request.of(ECHO, "{\"é\":1,\"é\":2}"));
    Throwable cause = assertThrows(ExecutionException.class, future::get).getCause();
    assertEquals(ErrorCode.INVALID_PARAMS, ((CallException) cause).getCode());
    assertTrue(cause.getMessage().contains("é"), cause.getMessage());
  }

  @Test
  void invalidConnectionSettingsAreRefused() {
    Path missingPath = DATA_DIRECTORY.resolve("missing");
    assertThrows(IllegalArgumentException.class, () -> Client.connect(List.of()));
    assertThrows(IllegalArgumentException.class, () -> Client.connect(EDGES, CA_FILE, null));
    assertThrows(IllegalArgumentException.class, () ->
      Client.connect(EDGES, null, null, Duration.ZERO)
    );
    assertThrows(IllegalArgumentException.class, Client::fromEnvironment);
    assertThrows(UncheckedIOException.class, () -> Client.connect(EDGES, missingPath, "token"));
    assertThrows(UncheckedIOException.class, () -> Client.fromDataDirectory(missingPath));
  }

  @Test
  void retryAfterTheDeadlineGetsProgressInTheCallingThread() throws Exception {
    Request request = Request.of(SLEEP, Map.of("test", "deadline"));
    Executable shortCall = () -> client.call(request.withDeadline(Duration.ofMillis(300)));
    assertTrue(assertFails(ErrorCode.DEADLINE_EXCEEDED, shortCall).isRetryable());
    Thread caller = Thread.currentThread();
    List<Progress> reports = new ArrayList<>();
    client.call(
      request.withProgressListener(progress -> {
        assertSame(caller, Thread.currentThread());
        reports.add(progress);
      })
    );
    assertTrue(reports.contains(new Progress(OptionalDouble.of(0.5))));
  }

  @Test
  void submittedJobIsLookedUpAndCancelled() throws Exception {
    Request request = Request.of("/test/hang", Map.of("test", "job"));
    Status status = (Status) client.submit(request);
    while (status.state() == Status.State.QUEUED) {
      status = (Status) client.lookupAsync(request).get();
    }
    assertEquals(new Status(Status.State.RUNNING, OptionalDouble.empty(), "1"), status);
    assertFails(ErrorCode.FORBIDDEN, () -> client.cancel(request));
    try (Client privilegedClient = Client.fromDataDirectory(DATA_DIRECTORY)) {
      privilegedClient.cancelAsync(request).get();
    }
  }

  @Test
  void closeWaitsForTheOwnReplyOfEachFuture() {
    List<CompletableFuture<Result>> futures = IntStream.range(0, 200)
      .mapToObj(index -> client.callAsync(Request.of(SLEEP, Map.of("index", index % 4))))
      .toList();
    futures.get(0).cancel(false);
    client.close();
    for (int index = 1; index < futures.size(); index++) {
      assertEquals("{\"index\":" + (index % 4) + "}\n", futures.get(index).getNow(null).getText());
    }
    assertThrows(IllegalStateException.class, () -> client.callAsync(Request.of(ECHO, "{}")));
  }

  @Test
  void interruptionCancellationAndListenerFailureEndTheWait() throws Exception {
    Request request = Request.of("/test/hang", Map.of("test", "wait")).withDeadline(
      Duration.ofHours(1)
    );
    Thread caller = Thread.currentThread();
    assertThrows(InterruptedException.class, () ->
      client.call(request.withProgressListener(progress -> caller.interrupt()))
    );
    Request failing = request.withProgressListener(progress -> {
      throw new ArithmeticException();
    });
    assertThrows(ArithmeticException.class, () -> client.call(failing));
    assertInstanceOf(
      ArithmeticException.class,
      assertThrows(ExecutionException.class, client.callAsync(failing)::get).getCause()
    );
    assertTrue(client.callAsync(request).cancel(false));
    // It would wait for an hour if any of those requests were still pending.
    client.close();
  }

  @Test
  void dependentStageMayBlockAndListenerMayCloseTheClient() throws Exception {
    Request nested = Request.of(ECHO, Map.of("nested", true));
    CompletableFuture<Result> chain = client
      .callAsync(Request.of(ECHO, "{}"))
      .thenApply(result -> client.callAsync(nested).join());
    assertEquals("{\"nested\":true}\n", chain.get().getText());

    Request request = Request.of(SLEEP, Map.of("test", "close"));
    Result result = client
      .callAsync(request.withProgressListener(progress -> client.close()))
      .get();
    assertEquals("{\"test\":\"close\"}\n", result.getText());
    assertThrows(IllegalStateException.class, () -> client.call(nested));
  }

  @Test
  void overloadThrowsBusyException() throws Exception {
    CompletableFuture<Throwable> firstFailure = new CompletableFuture<>();
    List<CompletableFuture<Result>> futures = IntStream.range(0, 2000)
      .mapToObj(index ->
        client.callAsync(Request.of("/test/one-at-a-time", Map.of("index", index)))
      )
      .toList();
    futures.forEach(future ->
      future.whenComplete((result, failure) -> {
        if (failure != null) {
          firstFailure.complete(failure);
        }
      })
    );
    BusyException exception = assertInstanceOf(BusyException.class, firstFailure.get());
    futures.forEach(future -> future.cancel(false));
    assertTrue(exception.isRetryable());
    assertNotEquals(Duration.ZERO, exception.getRetryAfter());
  }
}
