package io.mendlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The transfers that the bank has been told have failed, in {@code failed/}. The bank may have paid
 * each again under a new ID. A restore can lose a failure, and then only this record has it.
 */
record Failures(Spool failed) {
  private static final String SUFFIX = ".txt";

  /** A transfer's ID, and the entry that made it fail: a refusal, or its hold's void or expiry. */
  record Failure(UUID id, long position, long incarnation) {}

  boolean has(UUID id) {
    return failed.has(id + SUFFIX);
  }

  Path fileOf(UUID id) {
    return failed.path(id + SUFFIX);
  }

  /** This must return before the bank is told. */
  void record(UUID id, long position, long incarnation) throws IOException {
    failed.put(id + SUFFIX, (position + " " + incarnation).getBytes(UTF_8));
  }

  List<Failure> all() throws IOException {
    List<Failure> all = new ArrayList<>();
    for (Path file : failed.files(SUFFIX)) {
      String name = file.getFileName().toString();
      UUID id = UUID.fromString(name.substring(0, name.length() - SUFFIX.length()));
      if (!name.equals(id + SUFFIX)) {
        throw new IOException(file + " must be named by a whole ID, in lower case");
      }
      String[] words = failed.text(name).orElseThrow().split(" ");
      all.add(new Failure(id, Long.parseLong(words[0]), Long.parseLong(words[1])));
    }
    return all;
  }
}
