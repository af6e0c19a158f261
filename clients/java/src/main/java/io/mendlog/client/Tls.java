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
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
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
    Validation.require(
        isPair(parse(cert, certPem).getPublicKey(), keyPem),
        "cannot use " + key + ": it does not go with " + cert);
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
    String marker = "-----BEGIN " + label + "-----";
    Validation.require(
        new String(pem, StandardCharsets.US_ASCII).contains(marker),
        "cannot use " + file + ": it has no line " + marker);
    return pem;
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
