import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import nearfield.Blob;
import nearfield.Client;
import nearfield.Request;
import nearfield.Result;

/** The Java caller of compare.py, which describes its input and output. --wrap saves a copy. */
final class TimeCalls {

  private TimeCalls() {}

  public static void main(String[] arguments) throws Exception {
    BufferedReader input = new BufferedReader(
      new InputStreamReader(System.in, StandardCharsets.UTF_8)
    );
    boolean isWrapped = arguments[0].equals("--wrap");
    byte[] image = {};
    try (Client client = Client.fromDataDirectory(Path.of(arguments[arguments.length - 1]))) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] fields = line.split(" ");
        int size = Integer.parseInt(fields[0]);
        byte[] tail = fields[1].getBytes(StandardCharsets.UTF_8);
        image = image.length == size ? image : new byte[size];
        Arrays.fill(image, (byte) 0);
        System.arraycopy(tail, 0, image, size - tail.length, tail.length);

        long startTime = System.nanoTime();
        Blob blob = isWrapped ? Blob.wrap(image) : new Blob(image);
        Result result = client.call(Request.of("/test/inspect-blob", Map.of("image", blob)));
        long microseconds = (System.nanoTime() - startTime) / 1000;
        System.out.println(microseconds + " " + result.getText());
      }
    }
  }
}
