package io.mendlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/**
 * The messages for the bank, in {@code out/}. The bank acts once for each name, and may then remove
 * the file. So {@code told/} records which entry each name was given to, and no other ever gets it.
 */
record Outbox(Spool out, Spool told) {
  /** Whether a result has been delivered under this stem. */
  boolean has(String stem, String kind) {
    return told.has(name(stem, kind)) || out.has(name(stem, kind));
  }

  /**
   * Delivers a message as {@code STEM.KIND.xml}, or as {@code STEM.2.KIND.xml} and so on if another
   * entry has that name. {@code label} is the {@link Gateway#label} of the entry that it reports.
   */
  void deliver(String stem, String kind, String label, byte[] message) throws IOException {
    String name = name(stem, kind);
    for (int nth = 2; !told.putOnce(name, label.getBytes(UTF_8)); nth++) {
      name = name(stem + "." + nth, kind);
    }
    out.putOnce(name, message);
  }

  private static String name(String stem, String kind) {
    return stem + "." + kind + ".xml";
  }
}
