package io.mendlog.client;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A checkpoint with its signatures, which have been parsed but not verified.
 *
 * @param text the whole note
 * @param body the part of the note that is signed
 * @param origin the log's name
 * @param ledger the part of the origin that a restore does not change
 * @param tree the size and root hash of the log's tree
 * @param signatures the signature lines, including those of unknown keys
 */
record SignedNote(
    String text, String body, String origin, String ledger, MerkleTree tree, List<Line> signatures) {
  static final int KEY_ID_SIZE = 4;

  private static final int MAX_SIGNATURES = 100;
  private static final String WHAT = "the checkpoint";
  private static final Pattern NOTE =
      Pattern.compile(
          "(?<body>%s\n(?<size>%s)\n(?<root>%s)\n)\n(?<signatures>(?s:.+))\n"
              .formatted(ProofText.ORIGIN, ProofText.NUMBER, ProofText.HASH));
  private static final Pattern LINE =
      Pattern.compile("\u2014 (?<name>[^\\x00-\\x20+]+) (?<data>" + ProofText.BASE64 + ")");

  /** One signature, with the name and the ID of the key that it claims to be from. */
  record Line(String name, byte[] keyId, byte[] signature) {
    static Line parse(String line) {
      Matcher found = ProofText.match(LINE, line, WHAT);
      byte[] data = ProofText.base64(found.group("data"));
      ProofText.require(data.length > KEY_ID_SIZE, WHAT + " is malformed");
      return new Line(
          found.group("name"),
          Arrays.copyOf(data, KEY_ID_SIZE),
          Arrays.copyOfRange(data, KEY_ID_SIZE, data.length));
    }
  }

  static SignedNote parse(String text) {
    Matcher found = ProofText.match(NOTE, text, WHAT);
    long size = ProofText.number(found.group("size"));
    String[] lines = found.group("signatures").split("\n", -1);
    ProofText.require(size > 0 && lines.length <= MAX_SIGNATURES, WHAT + " is malformed");
    return new SignedNote(
        text,
        found.group("body"),
        found.group("origin"),
        found.group("ledger"),
        new MerkleTree(size, ProofText.base64(found.group("root"))),
        Arrays.stream(lines).map(Line::parse).toList());
  }
}
