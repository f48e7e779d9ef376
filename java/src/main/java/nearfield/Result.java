package nearfield;

import com.sun.jna.Memory;
import com.sun.jna.Pointer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import nearfield.NativeLibrary.ReplyFields;

/**
 * A function's output, with the identity that it was computed from. Two deliveries of one result
 * are equal, whatever their sources and times.
 */
public final class Result implements Reply, Input {

  /** How the request obtained its result. */
  public enum Source {
    /** It started the execution. */
    RUN,
    /** It joined another request's execution. */
    MERGED,
    /** A compute node read the result from storage. */
    STORED,
    /** A router's content store held the result. */
    CACHED,
  }

  /** A stage of a request on its compute node. */
  public enum Stage {
    UPLOAD,
    QUEUE,
    CLAIM,
    RUN,
    STORE,
  }

  private final byte[] content;
  private final String function;
  private final String version;
  private final String paramsSha256;
  private final Source source;
  private final String node;
  private final String site;
  private final Map<Stage, Duration> stageTimes = new EnumMap<>(Stage.class);
  private final byte[] nameDigest;
  private final byte omitContent;

  Result(ReplyFields reply) {
    content = reply.content.getByteArray(0, Math.toIntExact(reply.contentSize));
    function = reply.function;
    version = reply.version;
    paramsSha256 = reply.paramsSha256;
    source = Conversions.parseConstant(Source.class, reply.source);
    node = reply.node;
    site = reply.site;
    nameDigest = reply.nameDigest;
    omitContent = reply.omitContent;
    if (source == Source.RUN || source == Source.MERGED) {
      for (Stage stage : Stage.values()) {
        long microseconds = Integer.toUnsignedLong(reply.stageTimesUs[stage.ordinal()]);
        stageTimes.put(stage, Duration.of(microseconds, ChronoUnit.MICROS));
      }
    }
  }

  /** Returns a copy of the output, or of its reference's text after {@code withContent(false)}. */
  public byte[] getContent() {
    return content.clone();
  }

  /** Returns the content decoded as UTF-8. */
  public String getText() {
    return new String(content, StandardCharsets.UTF_8);
  }

  /** Returns the reference under which another request can use the output without uploading it. */
  public Reference getReference() {
    return new Reference(createNativeBlob());
  }

  public String getFunction() {
    return function;
  }

  public String getVersion() {
    return version;
  }

  /** Returns the site that computed the result, if the function has {@code scope = "site"}. */
  public Optional<String> getSite() {
    return Optional.ofNullable(site);
  }

  /** Returns the SHA-256 of the canonical parameters, in hex. */
  public String getParamsSha256() {
    return paramsSha256;
  }

  public Source getSource() {
    return source;
  }

  /** Returns the node that ran the function, read the stored result, or had it cached. */
  public String getNode() {
    return node;
  }

  /** Returns the time in each stage. It is empty unless the source is RUN or MERGED. */
  public Map<Stage, Duration> getStageTimes() {
    return Collections.unmodifiableMap(stageTimes);
  }

  Pointer createNativeBlob() {
    try (Memory memory = Conversions.copyToNative(content)) {
      ReplyFields reply = new ReplyFields();
      reply.function = function;
      reply.version = version;
      reply.nameDigest = nameDigest.clone();
      reply.content = memory;
      reply.contentSize = content.length;
      reply.omitContent = omitContent;
      return Conversions.createObject(blob -> NativeLibrary.INSTANCE.blobFromReply(reply, blob));
    }
  }

  @Override
  public boolean equals(Object other) {
    return (
      other instanceof Result result &&
      function.equals(result.function) &&
      version.equals(result.version) &&
      paramsSha256.equals(result.paramsSha256) &&
      Arrays.equals(content, result.content)
    );
  }

  @Override
  public int hashCode() {
    return Objects.hash(function, version, paramsSha256);
  }

  @Override
  public String toString() {
    return "Result[%s@%s, %d bytes, %s]".formatted(function, version, content.length, source);
  }
}
