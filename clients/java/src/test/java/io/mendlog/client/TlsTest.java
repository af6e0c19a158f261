package io.mendlog.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.TlsChannelCredentials;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** PEM files as editors save them either work, or are refused with the cause. */
class TlsTest {
  @TempDir Path home;

  private byte[][] read() {
    var tls =
        Tls.fromFiles(
            home.resolve("c/ca.pem"), home.resolve("c/bank-1.pem"), home.resolve("c/bank-1.key"));
    var read = (TlsChannelCredentials) tls.credentials;
    return new byte[][] {
      read.getRootCertificates(), read.getCertificateChain(), read.getPrivateKey()
    };
  }

  private void assertRefused(Path file, String cause) {
    String message = assertThrows(MendlogException.Invalid.class, this::read).getMessage();
    assertTrue(message.contains(file + ": ") && message.contains(cause), message);
  }

  @Test
  void aSavedFileIsReadAsTheCleanOneOrRefusedWithItsCause() throws Exception {
    var certs = new ProcessBuilder(System.getenv("MENDLOG"), "certs", "--dir=c", "--cluster=test");
    certs.command().addAll(List.of("--replicas=1", "--hosts=127.0.0.1", "--banks=1"));
    assertEquals(0, certs.directory(home.toFile()).start().waitFor());
    byte[][] clean = read();
    for (String name : List.of("c/ca.pem", "c/bank-1.pem", "c/bank-1.key")) {
      Path file = home.resolve(name);
      String text = Files.readString(file);
      Files.writeString(file, text, StandardCharsets.UTF_16);
      assertRefused(file, "UTF-16");
      Files.writeString(file, text.substring(0, 100));
      assertRefused(file, "cut short");
      Files.writeString(file, text.replace('\n', ' '));
      assertRefused(file, "no line -----BEGIN");
      for (String ending : List.of("\r\n", "\r", " \n", "\n  ")) {
        Files.writeString(file, "\uFEFF" + text.replace("\n", ending));
        assertArrayEquals(clean, read());
      }
    }
  }

  private Process run(String line) throws Exception {
    var builder = new ProcessBuilder(line.replace("MENDLOG", System.getenv("MENDLOG")).split(" "));
    return builder.directory(home.toFile()).redirectError(Redirect.DISCARD).start();
  }

  @Test
  void aReplicasEd25519KeyIsNamedAsALikelyCause() throws Exception {
    // A loopback address of this process's own.
    long pid = ProcessHandle.current().pid();
    String host = "127.%d.%d.%d".formatted(64 + (pid >> 16), pid >> 8 & 255, pid & 255);
    for (String line :
        List.of(
            "MENDLOG certs --dir=c --cluster=test --replicas=1 --banks=1 --hosts=" + host,
            "openssl req -newkey ed25519 -nodes -subj /CN=replica-0 -CA c/ca.pem"
                + " -CAkey c/ca.key -keyout ed.key -out ed.pem -addext basicConstraints=CA:FALSE"
                + " -addext subjectAltName=URI:urn:mendlog:test:replica-0,IP:"
                + host,
            "MENDLOG format --data=0 --cluster=test --replica=0 --replicas=1")) {
      assertEquals(0, run(line).waitFor(), line);
    }
    Process replica =
        run(
            "MENDLOG start --data=0 --cluster=test --replica=0 --allow-no-archive --tls-ca=c/ca.pem"
                + " --tls-cert=ed.pem --tls-key=ed.key --peers=%1$s:7500 --listen=%1$s:7400"
                    .formatted(host));
    var tls =
        Tls.fromFiles(
            home.resolve("c/ca.pem"), home.resolve("c/bank-1.pem"), home.resolve("c/bank-1.key"));
    try (var client = Client.builder(host + ":7400").tls(tls).build()) {
      var error = assertThrows(MendlogException.class, () -> Client.await(client.incarnation()));
      assertTrue(error.getMessage().contains("Ed25519"), error.getMessage());
    } finally {
      replica.destroyForcibly().waitFor();
    }
  }
}
