package io.mendlog.client;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Strict parsers for the pieces that keys, checkpoints and proofs share. Each value has one
 * accepted spelling, so a changed byte never parses to the same value.
 */
final class ProofText {
  static final String NUMBER = "0|[1-9][0-9]{0,18}";
  static final String BASE64 = "[A-Za-z0-9+/=]+";
  static final String HASH = "[A-Za-z0-9+/]{43}=";
  static final String ORIGIN =
      "(?<origin>mendlog/(?<ledger>[0-9a-f]{16})(?:-[1-9a-f][0-9a-f]{0,15})?)";

  private static final int MAX_SIZE = 1 << 16;

  private ProofText() {}

  /** Throws {@code NotVerified} with {@code reason} unless {@code holds} is true. */
  static void require(boolean holds, String reason) {
    if (!holds) {
      throw new MendlogException.NotVerified(reason);
    }
  }

  /** Matches the whole of {@code text}. {@code what} names the text in the error. */
  static Matcher match(Pattern pattern, String text, String what) {
    Matcher found = pattern.matcher(text);
    require(utf8(text).length <= MAX_SIZE && found.matches(), what + " is malformed");
    return found;
  }

  /** Parses text that matches {@link #NUMBER}, and refuses a number of 2^63 or more. */
  static long number(String text) {
    long number = Long.parseUnsignedLong(text);
    require(number >= 0, "a number is malformed");
    return number;
  }

  /** Decodes padded standard base64 whose unused bits are zero. */
  static byte[] base64(String text) {
    byte[] bytes;
    try {
      bytes = Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException notBase64) {
      throw new MendlogException.NotVerified("a base64 value is malformed");
    }
    require(Base64.getEncoder().encodeToString(bytes).equals(text), "a base64 value is malformed");
    return bytes;
  }

  /** Decodes a proof, which has one hash on each line. */
  static List<byte[]> hashes(String lines) {
    return lines.lines().map(ProofText::base64).toList();
  }

  static byte[] utf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
