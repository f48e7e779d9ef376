package nearfield;

import com.sun.jna.Pointer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import nearfield.NativeLibrary.ClientOptions;
import nearfield.NativeLibrary.Method;

/**
 * One device's connection to the network. Any number of threads may share it.
 *
 * <p>Every request gets exactly one reply by its deadline. A failure is a {@link CallException}.
 * Interrupting a blocking call, or cancelling a future, ends the wait but no execution that has
 * started. Futures complete in the default executor of {@link CompletableFuture}.
 */
public final class Client implements AutoCloseable {

  private static final Duration DEFAULT_SILENCE_TIMEOUT = Duration.ofMillis(200);

  /** It is freed once the client is closed and has no pending future. */
  private final Pointer nativeClient;

  /** Its monitor also guards {@link #isClosed}. */
  private final Set<CompletableFuture<?>> pendingFutures = new HashSet<>();

  private boolean isClosed;

  private Client(Pointer nativeClient) {
    this.nativeClient = nativeClient;
  }

  /** Connects without TLS, which only a cluster without credentials accepts. */
  public static Client connect(List<String> edges) {
    return connect(edges, null, null);
  }

  /** Connects with TLS, and with a silence timeout of 200 ms. */
  public static Client connect(List<String> edges, Path caFile, String token) {
    return connect(edges, caFile, token, DEFAULT_SILENCE_TIMEOUT);
  }

  /**
   * Starts connecting in the background. A wrong address or token fails the first call.
   *
   * @param edges the {@code HOST:PORT} of 1 to 64 edge routers, in order of preference
   * @param caFile the cluster's CA certificate, or null for no TLS
   * @param token the device's token, which is null exactly if {@code caFile} is
   * @param silenceTimeout the silence after which calls move to the next edge router
   * @throws IllegalArgumentException if an argument is malformed
   * @throws java.io.UncheckedIOException if {@code caFile} cannot be read
   */
  public static Client connect(
    List<String> edges,
    Path caFile,
    String token,
    Duration silenceTimeout
  ) {
    if (silenceTimeout.compareTo(Duration.ofMillis(1)) < 0) {
      throw new IllegalArgumentException("silenceTimeout must be at least 1 ms");
    }
    ClientOptions options = new ClientOptions();
    options.edges = Conversions.checkText("edges", String.join(",", edges));
    options.caFile = caFile == null ? null : caFile.toString();
    options.token = token == null ? null : Conversions.checkText("token", token);
    options.silenceTimeoutMs = Conversions.convertToMilliseconds("silenceTimeout", silenceTimeout);
    return new Client(
      Conversions.createObject(client -> NativeLibrary.INSTANCE.clientNew(options, client))
    );
  }

  /** Connects to the local cluster that {@code nearfield up} started. */
  public static Client fromDataDirectory(Path dataDirectory) {
    String path = dataDirectory.toString();
    return new Client(
      Conversions.createObject(client ->
        NativeLibrary.INSTANCE.clientFromDataDirectory(path, client)
      )
    );
  }

  /** Connects from inside a function, with the call-only credentials that its node provides. */
  public static Client fromEnvironment() {
    return new Client(Conversions.createObject(NativeLibrary.INSTANCE::clientFromEnvironment));
  }

  /**
   * Returns the function's result.
   *
   * @throws BusyException if the network has no capacity for the call
   * @throws CallException for any other reply than a result
   */
  public Result call(Request request) throws InterruptedException {
    return waitForReply(Method.CALL, request, Result.class::cast);
  }

  /** Like {@link #call}, but does not wait for the reply. */
  public CompletableFuture<Result> callAsync(Request request) {
    return startOperation(Method.CALL, request, Result.class::cast, createSerialExecutor());
  }

  /**
   * Starts a job that survives a node's crash. Returns its status once two replicas hold the
   * request and its inputs, or else its result. The deadline limits only that wait.
   *
   * @throws CallException with the saved error, or if the job was not confirmed
   */
  public Reply submit(Request request) throws InterruptedException {
    return waitForReply(Method.SUBMIT, request, reply -> reply);
  }

  /** Like {@link #submit}, but does not wait for the reply. */
  public CompletableFuture<Reply> submitAsync(Request request) {
    return startOperation(Method.SUBMIT, request, reply -> reply, createSerialExecutor());
  }

  /**
   * Returns the saved result, or the status of pending work. It never starts work.
   *
   * @throws CallException with the saved error, or with {@link ErrorCode#NOT_FOUND}
   */
  public Reply lookup(Request request) throws InterruptedException {
    return waitForReply(Method.LOOKUP, request, reply -> reply);
  }

  /** Like {@link #lookup}, but does not wait for the reply. */
  public CompletableFuture<Reply> lookupAsync(Request request) {
    return startOperation(Method.LOOKUP, request, reply -> reply, createSerialExecutor());
  }

  /**
   * Cancels pending work, whose callers get {@link ErrorCode#CANCELLED}.
   *
   * @throws CallException with {@link ErrorCode#NOT_FOUND} if none is pending, and with {@link
   *     ErrorCode#FORBIDDEN} if it is running or has another caller, unless the token allows it
   */
  public void cancel(Request request) throws InterruptedException {
    waitForReply(Method.CANCEL, request, reply -> null);
  }

  /** Like {@link #cancel}, but does not wait for the reply. */
  public CompletableFuture<Void> cancelAsync(Request request) {
    return startOperation(Method.CANCEL, request, reply -> null, createSerialExecutor());
  }

  /**
   * Refuses new requests with {@link IllegalStateException}, waits for the pending ones, and closes
   * the connection. Inside a progress listener, it does not wait.
   */
  @Override
  public void close() {
    List<CompletableFuture<?>> futures;
    synchronized (pendingFutures) {
      if (!isClosed && pendingFutures.isEmpty()) {
        NativeLibrary.INSTANCE.clientFree(nativeClient);
      }
      isClosed = true;
      futures = List.copyOf(pendingFutures);
    }
    if (!Operation.isInProgressListener()) {
      futures.forEach(future -> future.handle((value, exception) -> null).join());
    }
  }

  private <T> CompletableFuture<T> startOperation(
    Method method,
    Request request,
    Function<Reply, T> converter,
    Executor executor
  ) {
    Operation<T> operation = new Operation<>(
      method,
      converter,
      request.getProgressListener(),
      executor
    );
    CompletableFuture<T> future = operation.getFuture();
    synchronized (pendingFutures) {
      if (isClosed) {
        throw new IllegalStateException("the client is closed");
      }
      pendingFutures.add(future);
    }
    long requestId = operation.sendRequest(nativeClient, request);
    future.whenComplete((value, exception) -> finishOperation(future, requestId));
    return future;
  }

  private void finishOperation(CompletableFuture<?> future, long requestId) {
    // It has no effect if the reply has completed the future.
    Conversions.checkError(NativeLibrary.INSTANCE.abandon(nativeClient, requestId));
    synchronized (pendingFutures) {
      pendingFutures.remove(future);
      if (isClosed && pendingFutures.isEmpty()) {
        NativeLibrary.INSTANCE.clientFree(nativeClient);
      }
    }
  }

  private <T> T waitForReply(Method method, Request request, Function<Reply, T> converter)
    throws InterruptedException {
    BlockingQueue<Runnable> updates = new LinkedBlockingQueue<>();
    CompletableFuture<T> future = startOperation(method, request, converter, updates::add);
    try {
      while (!future.isDone()) {
        updates.take().run();
      }
    } finally {
      future.cancel(false);
    }
    Throwable failure = future.handle((value, exception) -> exception).join();
    if (failure instanceof CallException) {
      // Otherwise the stack trace is that of the native callback thread.
      failure.fillInStackTrace();
    }
    if (failure instanceof RuntimeException exception) {
      throw exception;
    } else if (failure instanceof Error error) {
      throw error;
    }
    return future.join();
  }

  private static Executor createSerialExecutor() {
    AtomicReference<CompletableFuture<Void>> lastTask = new AtomicReference<>(
      CompletableFuture.completedFuture(null)
    );
    // Only the native callback thread submits tasks.
    return task -> lastTask.set(lastTask.get().thenRunAsync(task));
  }
}
