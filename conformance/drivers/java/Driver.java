import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import nearfield.Blob;
import nearfield.CallException;
import nearfield.Client;
import nearfield.Input;
import nearfield.Reference;
import nearfield.Reply;
import nearfield.Request;
import nearfield.Result;
import nearfield.Status;

/** The Java library's driver. ../../README.md defines the protocol. */
final class Driver {

  private static final int RANDOM_BYTE_COUNT = 16;

  private Driver() {}

  public static void main(String[] arguments) throws Exception {
    List<String> edges = List.of(arguments[0].split(","));
    BufferedReader input = new BufferedReader(
      new InputStreamReader(System.in, StandardCharsets.UTF_8)
    );
    List<CompletableFuture<?>> outputs = new ArrayList<>();
    try (
      Client client = arguments.length == 3
        ? Client.connect(edges, Path.of(arguments[1]), arguments[2])
        : Client.connect(edges)
    ) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] fields = line.split(" ");
        String id = fields[1];
        try {
          switch (fields[0]) {
            case "canonicalize" -> printLine(
              "canonical",
              id,
              encodeHex(Request.of("/unused", decodeHex(fields[2])).canonicalizeParams())
            );
            case "measure" -> printLine("times", id, measureCalls(client, fields));
            default -> outputs.add(
              startRequest(client, fields).handle((reply, failure) -> {
                printOutcome(id, reply, failure);
                return null;
              })
            );
          }
        } catch (CallException exception) {
          printOutcome(id, null, exception);
        }
      }
    }
    outputs.forEach(CompletableFuture::join);
  }

  /** The future has null after a cancellation. */
  private static CompletableFuture<? extends Reply> startRequest(Client client, String[] fields)
    throws IOException {
    Request request = Request.of(fields[2], decodeHex(fields[3])).withDeadline(
      Duration.ofMillis(Long.parseLong(fields[4]))
    );
    List<Input> inputs = new ArrayList<>();
    for (int index = 5; index < fields.length; index++) {
      String[] option = fields[index].split("=", 2);
      switch (option[0]) {
        case "blob" -> inputs.add(Blob.wrap(Files.readAllBytes(Path.of(option[1]))));
        case "reference" -> inputs.add(Reference.parse(option[1]));
        case "content" -> request = request.withContent(Boolean.parseBoolean(option[1]));
        case "version" -> request = request.withVersion(option[1]);
        default -> throw new IllegalArgumentException("unknown option " + option[0]);
      }
    }
    request = request.withBlobs(inputs.toArray(Input[]::new));
    return switch (fields[0]) {
      case "call" -> client.callAsync(
        request.withProgressListener(progress -> printProgress(fields[1], progress.fraction()))
      );
      case "submit" -> client.submitAsync(request);
      case "lookup" -> client.lookupAsync(request);
      case "cancel" -> client.cancelAsync(request).thenApply(nothing -> null);
      default -> throw new IllegalArgumentException("unknown command " + fields[0]);
    };
  }

  private static String measureCalls(Client client, String[] fields) throws InterruptedException {
    byte[] image = new byte[Integer.parseInt(fields[3])];
    byte[] prefix = new byte[RANDOM_BYTE_COUNT];
    Random random = new Random();
    List<String> times = new ArrayList<>();
    while (times.size() < Integer.parseInt(fields[4])) {
      random.nextBytes(prefix);
      System.arraycopy(prefix, 0, image, 0, prefix.length);
      long startTime = System.nanoTime();
      client.call(Request.of(fields[2], Map.of("image", new Blob(image))));
      times.add(Long.toString((System.nanoTime() - startTime) / 1000));
    }
    return String.join(" ", times);
  }

  private static void printProgress(String id, OptionalDouble fraction) {
    printLine("progress", id, fraction.isPresent() ? Double.toString(fraction.getAsDouble()) : "-");
  }

  private static void printOutcome(String id, Reply reply, Throwable failure) {
    if (failure != null) {
      CallException exception = (CallException) (
        failure instanceof CompletionException ? failure.getCause() : failure
      );
      printLine("error", id, formatName(exception.getCode()), "" + exception.isRetryable());
    } else if (reply instanceof Result result) {
      printLine(
        "result",
        id,
        encodeHex(result.getContent()),
        result.getVersion(),
        result.getParamsSha256(),
        formatName(result.getSource()),
        result.getSite().orElse("-")
      );
    } else {
      printLine(
        "status",
        id,
        reply instanceof Status status ? formatName(status.state()) : "cancelled"
      );
    }
  }

  private static void printLine(String... fields) {
    System.out.println(String.join(" ", fields));
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static String encodeHex(byte[] bytes) {
    return bytes.length == 0 ? "-" : HexFormat.of().formatHex(bytes);
  }

  private static byte[] decodeHex(String field) {
    return HexFormat.of().parseHex(field.replace("-", ""));
  }
}
