package io.mendlog.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the README's example against a real replica, from the binary that MENDLOG names. */
@Timeout(120)
class ReadmeTest {
  @Test
  void theExamplePrintsWhatTheReadmeSays(@TempDir Path scratch) throws Exception {
    String readme = Files.readString(Path.of("README.md"));
    Path source = Files.writeString(scratch.resolve("Example.java"), block(readme, "java"));
    String mendlog =
        Objects.requireNonNull(System.getenv("MENDLOG"), "set MENDLOG to the path of the binary");
    // A loopback address of this process's own, so that no other test can take the ports.
    long pid = ProcessHandle.current().pid();
    String host = "127." + (64 + (pid >> 16)) + "." + (pid >> 8 & 255) + "." + (pid & 255);
    String member = " --data data --cluster test --replica 0";

    assertEquals(0, start(scratch, mendlog, "format --replicas 1" + member).waitFor());
    Process replica =
        start(
            scratch,
            mendlog,
            "start --insecure --peers " + host + ":7500 --listen " + host + ":7400" + member);
    try {
      String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
      String classpath = System.getProperty("java.class.path");
      Process example =
          new ProcessBuilder(
                  java,
                  "-XX:TieredStopAtLevel=1",
                  "-cp",
                  classpath,
                  source.toString(),
                  host + ":7400")
              .redirectErrorStream(true)
              .start();
      assertEquals(
          block(readme, "text"),
          new String(example.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
      assertEquals(0, example.waitFor());
    } finally {
      replica.destroyForcibly().waitFor();
    }
  }

  private static Process start(Path directory, String program, String arguments)
      throws IOException {
    List<String> command =
        Stream.concat(Stream.of(program), Stream.of(arguments.split(" "))).toList();
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  /** The first fenced block in a language. */
  private static String block(String markdown, String language) {
    return markdown.split("```" + language + "\n")[1].split("```")[0];
  }
}
