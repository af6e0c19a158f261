package io.mendlog.client;

import io.grpc.Status;
import java.security.GeneralSecurityException;
import java.util.Locale;
import java.util.Objects;
import javax.net.ssl.SSLException;

/**
 * Why one attempt failed, classified by what the client does about it.
 *
 * @param kind the class of failure
 * @param status what gRPC reported
 */
record Failure(Kind kind, Status status) {
  static final Failure SILENT =
      new Failure(Kind.SILENT, Status.DEADLINE_EXCEEDED.withDescription("it did not answer"));

  enum Kind {
    /** The connection failed, or the replica could not answer. A write may have run. */
    UNREACHABLE,
    /** The attempt timed out. A write may have run. */
    SILENT,
    /** The replica refused the call because of overload or a rate limit. */
    OVERLOADED,
    /** One side rejected the other's certificate. Another replica might accept it. */
    UNTRUSTED,
    /** Every replica would give this error, and nothing ran. */
    FINAL
  }

  static Failure of(Throwable error) {
    return of(Status.fromThrowable(error));
  }

  static Failure of(Status status) {
    Kind kind =
        switch (status.getCode()) {
          case INVALID_ARGUMENT,
              ALREADY_EXISTS,
              NOT_FOUND,
              FAILED_PRECONDITION,
              PERMISSION_DENIED ->
              Kind.FINAL;
          case RESOURCE_EXHAUSTED -> Kind.OVERLOADED;
          case DEADLINE_EXCEEDED -> Kind.SILENT;
          case UNAUTHENTICATED -> Kind.UNTRUSTED;
          default -> isCertificateError(status) ? Kind.UNTRUSTED : Kind.UNREACHABLE;
        };
    return new Failure(kind, status);
  }

  /**
   * Whether the replica itself said that it did not run the request. A broken TLS session says no
   * such thing.
   */
  boolean provesNothingRan() {
    return kind == Kind.FINAL || status.getCode() == Status.Code.UNAUTHENTICATED;
  }

  /**
   * Whether a request that was called invalid may be taken by a replica of a later release. These
   * words never change.
   */
  static boolean isFromOlderRelease(String message) {
    return message.endsWith("has a field that this replica's release does not know");
  }

  /** The error for the caller, if the kind is {@code FINAL}. */
  MendlogException toException() {
    return switch (status.getCode()) {
      case NOT_FOUND -> new MendlogException.NotFound(describe());
      case FAILED_PRECONDITION -> new MendlogException.Precondition(describe());
      case PERMISSION_DENIED -> new MendlogException.Denied(describe());
      default -> new MendlogException.Invalid(describe());
    };
  }

  /** The replica's message, or the error beneath gRPC's "io exception". */
  String describe() {
    String text = Objects.requireNonNullElse(status.getDescription(), status.getCode().name());
    for (Throwable cause = status.getCause(); cause != null; cause = cause.getCause()) {
      text = Objects.requireNonNullElse(cause.getMessage(), text);
    }
    // Netty reports these two mistakes with a hex dump.
    if (text.startsWith("not an SSL/TLS record")) {
      return "it does not use TLS";
    }
    if (text.startsWith("First received frame was not SETTINGS")) {
      return "it did not answer in plain HTTP/2, so it may need TLS";
    }
    // A replica sends this alert if its key is of no kind that the client has offered to verify.
    if (text.toLowerCase(Locale.ROOT).contains("handshake_failure")) {
      return "the TLS handshake failed, probably because its certificate has an Ed25519 key, which"
          + " gRPC for Java does not support: "
          + text;
    }
    return isCertificateError(status)
        ? "the TLS handshake failed over a certificate: " + text
        : text;
  }

  private static boolean isCertificateError(Status status) {
    for (Throwable cause = status.getCause(); cause != null; cause = cause.getCause()) {
      boolean isAlert =
          cause instanceof SSLException
              && String.valueOf(cause.getMessage()).toLowerCase(Locale.ROOT).contains("alert");
      if (isAlert || cause instanceof GeneralSecurityException) {
        return true;
      }
    }
    return false;
  }
}
