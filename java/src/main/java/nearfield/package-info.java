/**
 * Calls functions on a Nearfield network. Start with {@link nearfield.Client}.
 *
 * <pre>{@code
 * try (Client client = Client.connect(List.of("edge-0:6363", "edge-1:6363"))) {
 *   Request request = Request.of("/port/read-label", Map.of("image", new Blob(png)));
 *   System.out.println(client.call(request).getText());
 * }
 * }</pre>
 */
package nearfield;
