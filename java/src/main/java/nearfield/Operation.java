package nearfield;

import com.sun.jna.CallbackThreadInitializer;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import com.sun.jna.ptr.LongByReference;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import nearfield.NativeLibrary.Method;
import nearfield.NativeLibrary.ProgressCallback;
import nearfield.NativeLibrary.ReplyCallback;
import nearfield.NativeLibrary.ReplyFields;

/**
 * One pending request. The native callback thread only hands its updates to an executor, so the
 * application's code never blocks that thread.
 */
final class Operation<T> {

  private static final int STATE_FINISHED = 0;
  private static final AtomicLong NEXT_KEY = new AtomicLong();

  /** The operations that await their reply callback, by the context that C passes back. */
  private static final Map<Long, Operation<?>> OPERATIONS = new ConcurrentHashMap<>();

  private static final ThreadLocal<Boolean> IS_IN_LISTENER = ThreadLocal.withInitial(() -> false);
  private static final ProgressCallback ON_PROGRESS = (key, fraction) ->
    OPERATIONS.get(key).handleProgress(fraction);
  private static final ReplyCallback ON_REPLY = (key, reply, error) ->
    OPERATIONS.remove(key).handleReply(reply, error);

  static {
    // By default, JNA attaches the native thread to the JVM again for every callback.
    CallbackThreadInitializer initializer = new CallbackThreadInitializer(
      true,
      false,
      "nearfield-reply"
    );
    Native.setCallbackThreadInitializer(ON_PROGRESS, initializer);
    Native.setCallbackThreadInitializer(ON_REPLY, initializer);
  }

  private final CompletableFuture<T> future = new CompletableFuture<>();
  private final Method method;
  private final Function<Reply, T> converter;
  private final Consumer<Progress> listener;

  /** It must run its tasks in order, and in another thread than the one that submits them. */
  private final Executor executor;

  Operation(
    Method method,
    Function<Reply, T> converter,
    Consumer<Progress> listener,
    Executor executor
  ) {
    this.method = method;
    this.converter = converter;
    this.listener = listener;
    this.executor = executor;
  }

  static boolean isInProgressListener() {
    return IS_IN_LISTENER.get();
  }

  CompletableFuture<T> getFuture() {
    return future;
  }

  /** Returns the ID for {@code nearfield_abandon}. A failure completes the future, and gives 0. */
  long sendRequest(Pointer client, Request request) {
    long key = NEXT_KEY.getAndIncrement();
    LongByReference requestId = new LongByReference(0);
    OPERATIONS.put(key, this);
    try {
      request.visitNativeRequest(fields -> {
        fields.onProgress = listener == null ? null : ON_PROGRESS;
        fields.context = key;
        Conversions.checkError(
          NativeLibrary.INSTANCE.start(client, method.ordinal(), fields, ON_REPLY, requestId)
        );
      });
    } catch (Throwable exception) {
      if (requestId.getValue() == 0) {
        OPERATIONS.remove(key);
      }
      future.completeExceptionally(exception);
    }
    return requestId.getValue();
  }

  private void handleProgress(float fraction) {
    executor.execute(() -> runListener(new Progress(Conversions.convertFraction(fraction))));
  }

  private void runListener(Progress progress) {
    boolean wasInListener = IS_IN_LISTENER.get();
    IS_IN_LISTENER.set(true);
    try {
      if (!future.isDone()) {
        listener.accept(progress);
      }
    } catch (Throwable exception) {
      future.completeExceptionally(exception);
    } finally {
      IS_IN_LISTENER.set(wasInListener);
    }
  }

  /** JNA would discard any exception, even a lack of memory, and leave the caller waiting. */
  private void handleReply(Pointer reply, Pointer error) {
    try {
      Conversions.checkError(error);
      T value = converter.apply(convertReply(new ReplyFields(reply)));
      executor.execute(() -> future.complete(value));
    } catch (Throwable exception) {
      executor.execute(() -> future.completeExceptionally(exception));
    } finally {
      NativeLibrary.INSTANCE.replyFree(reply);
    }
  }

  private static Reply convertReply(ReplyFields reply) {
    if (reply.state == STATE_FINISHED) {
      return new Result(reply);
    }
    Status.State state = Status.State.values()[reply.state - 1];
    return new Status(state, Conversions.convertFraction(reply.fraction), reply.version);
  }
}
