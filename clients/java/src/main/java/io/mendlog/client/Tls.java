package io.mendlog.client;

import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.TlsChannelCredentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** The client's certificate and key, and the CAs that it trusts. A replica's certificate must name the host that was dialed. */
public final class Tls {
  final ChannelCredentials credentials;

  private Tls(ChannelCredentials credentials) {
    this.credentials = credentials;
  }

  /**
   * Reads the PEM files that {@code mendlog certs} makes. They are read once, so make a new client after renewing your
   * certificate.
   *
   * @param ca the cluster's CA, {@code ca.pem}
   * @param cert the caller's certificate, such as {@code bank-7.pem}
   * @param key its private key, such as {@code bank-7.key}
   * @throws MendlogException.Invalid if a file cannot be read, or does not hold what it should
   */
  public static Tls fromFiles(Path ca, Path cert, Path key) {
    var builder = TlsChannelCredentials.newBuilder();
    try {
      builder.trustManager(read(ca, "BEGIN CERTIFICATE"));
      builder.keyManager(read(cert, "BEGIN CERTIFICATE"), read(key, "BEGIN PRIVATE KEY"));
      ChannelCredentials credentials = builder.build();
      // gRPC parses the files when a channel is made. Do that now, so that a bad one is reported here.
      Grpc.newChannelBuilderForAddress("localhost", 1, credentials).build().shutdownNow();
      return new Tls(credentials);
    } catch (IOException | IllegalArgumentException error) {
      throw new MendlogException.Invalid("cannot use " + ca + ", " + cert + " and " + key + ": " + error.getMessage());
    }
  }

  /** Uses keys that are kept elsewhere, such as in a key store or a hardware module. See {@link TlsChannelCredentials}. */
  public static Tls of(ChannelCredentials credentials) {
    return new Tls(Objects.requireNonNull(credentials));
  }

  private static ByteArrayInputStream read(Path file, String marker) {
    byte[] pem;
    try {
      pem = Files.readAllBytes(file);
    } catch (IOException error) {
      throw new MendlogException.Invalid("cannot read " + file + ": " + error);
    }
    if (!new String(pem, StandardCharsets.US_ASCII).contains(marker)) {
      throw new MendlogException.Invalid("cannot use " + file + ": it has no \"" + marker + "\" line");
    }
    return new ByteArrayInputStream(pem);
  }
}
