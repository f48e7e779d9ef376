import java.nio.file.Path;
import java.util.Map;
import nearfield.Blob;
import nearfield.Client;
import nearfield.Request;

/**
 * Calls a function on a local cluster with the blob "image", and prints the result.
 *
 * <p>Usage: {@code java -cp nearfield.jar:jna.jar ReadLabel.java DATA_DIRECTORY FUNCTION < IMAGE}
 */
final class ReadLabel {

  private ReadLabel() {}

  public static void main(String[] arguments) throws Exception {
    try (Client client = Client.fromDataDirectory(Path.of(arguments[0]))) {
      Blob image = new Blob(System.in.readAllBytes());
      Request request = Request.of(arguments[1], Map.of("image", image));
      System.out.writeBytes(client.call(request).getContent());
    }
  }
}
