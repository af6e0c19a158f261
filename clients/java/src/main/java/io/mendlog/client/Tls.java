package io.mendlog.client;

import io.grpc.ChannelCredentials;
import io.grpc.TlsChannelCredentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.interfaces.EdECKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The client's certificate and key, and the CAs that it trusts. A replica's certificate must name
 * the host that was dialed.
 */
public final class Tls {
  /** A signature algorithm for each type of key whose name is not also that of one. */
  private static final Map<String, String> SIGNATURES =
      Map.of("EC", "SHA256withECDSA", "RSA", "SHA256withRSA");

  final ChannelCredentials credentials;

  private Tls(ChannelCredentials credentials) {
    this.credentials = credentials;
  }

  /**
   * Reads the PEM files that {@code mendlog certs} makes. They are read once, so make a new client
   * after renewing your certificate.
   *
   * @param ca the cluster's CA, {@code ca.pem}
   * @param cert the caller's certificate, such as {@code bank-7.pem}
   * @param key its private key, such as {@code bank-7.key}
   * @throws MendlogException.Invalid if a file cannot be read, or does not hold what it should
   */
  public static Tls fromFiles(Path ca, Path cert, Path key) {
    byte[] caPem = read(ca, "CERTIFICATE");
    byte[] certPem = read(cert, "CERTIFICATE");
    byte[] keyPem = read(key, "PRIVATE KEY");
    // gRPC would report a bad file only as a failure to connect.
    parse(ca, caPem);
    PublicKey publicKey = parse(cert, certPem).getPublicKey();
    Validation.require(
        !(publicKey instanceof EdECKey),
        "cannot use " + key + ": gRPC for Java does not support Ed25519; use ECDSA or RSA");
    Validation.require(
        isPair(publicKey, keyPem), "cannot use " + key + ": it does not go with " + cert);
    try {
      return new Tls(
          TlsChannelCredentials.newBuilder()
              .trustManager(new ByteArrayInputStream(caPem))
              .keyManager(new ByteArrayInputStream(certPem), new ByteArrayInputStream(keyPem))
              .build());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  /**
   * Uses keys that are kept elsewhere, such as in a key store or a hardware module. See {@link
   * TlsChannelCredentials}.
   */
  public static Tls of(ChannelCredentials credentials) {
    return new Tls(Objects.requireNonNull(credentials));
  }

  private static byte[] read(Path file, String label) {
    byte[] pem;
    try {
      pem = Files.readAllBytes(file);
    } catch (IOException error) {
      throw new MendlogException.Invalid("cannot read " + file + ": " + error);
    }
    // The PEM parsers fail on a byte order mark, and on spaces around a line.
    String text = new String(pem, StandardCharsets.UTF_8).replace("\uFEFF", "");
    List<String> lines = text.strip().lines().map(String::strip).toList();
    String failure = "cannot use " + file + ": ";
    Validation.require(
        !text.contains("\0"),
        failure + "it is UTF-16, or in a binary form such as DER; save it as PEM, in UTF-8");
    String marker = "-----BEGIN " + label + "-----";
    String advice =
        label.equals("PRIVATE KEY") && text.contains(label) && !text.contains(marker)
            ? "; convert it to unencrypted PKCS #8, with `openssl pkey -in FILE -out COPY`"
            : "";
    Validation.require(lines.contains(marker), failure + "it has no line " + marker + advice);
    Validation.require(
        text.contains("-----END " + label + "-----"),
        failure + "it has no END line, so it may have been cut short");
    return (String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8);
  }

  private static Certificate parse(Path file, byte[] pem) {
    try {
      return CertificateFactory.getInstance("X.509")
          .generateCertificate(new ByteArrayInputStream(pem));
    } catch (GeneralSecurityException error) {
      throw new MendlogException.Invalid("cannot use " + file + ": " + error.getMessage());
    }
  }

  /** Whether the public key verifies what the private key signs. */
  private static boolean isPair(PublicKey publicKey, byte[] keyPem) {
    String algorithm = publicKey.getAlgorithm();
    String base64 =
        new String(keyPem, StandardCharsets.US_ASCII)
            .replaceAll("(?s).*-----BEGIN PRIVATE KEY-----|-----END.*", "");
    try {
      var encoded = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64));
      var signature = Signature.getInstance(SIGNATURES.getOrDefault(algorithm, algorithm));
      signature.initSign(KeyFactory.getInstance(algorithm).generatePrivate(encoded));
      byte[] signed = signature.sign();
      signature.initVerify(publicKey);
      return signature.verify(signed);
    } catch (GeneralSecurityException | IllegalArgumentException error) {
      return false;
    }
  }
}
