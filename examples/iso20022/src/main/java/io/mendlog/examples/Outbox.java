package io.mendlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The messages for the bank, in {@code out/}. The bank acts once for each name, and may then remove
 * the file. So {@code told/} records which entry each name was given to, and no other ever gets it.
 *
 * <p>{@code given-up/} lists the names whose entries a restore has given up, until the bank has
 * reconciled. Those names are then retired, since undoing the restore would bring the entries back.
 */
record Outbox(Spool out, Spool told, Spool givenUp) {
  private static final byte[] RETIRED = "given up".getBytes(UTF_8);

  /** Whether a result has been delivered under this stem. */
  boolean has(String stem, String kind) {
    return told.has(name(stem, kind)) || out.has(name(stem, kind));
  }

  /**
   * Delivers a message as {@code STEM.KIND.xml}, or as {@code STEM.2.KIND.xml} and so on if another
   * entry has that name. {@code label} is the {@link Label} of the entry that it reports. A file
   * that {@code told/} does not know is taken for another entry's if it {@code saysOtherwise}.
   */
  void deliver(
      String stem, String kind, String label, byte[] message, Predicate<byte[]> saysOtherwise)
      throws IOException {
    String name = name(stem, kind);
    for (int nth = 2; !claim(name, label, saysOtherwise); nth++) {
      name = name(stem + "." + nth, kind);
    }
    out.putOnce(name, message);
  }

  private boolean claim(String name, String label, Predicate<byte[]> saysOtherwise)
      throws IOException {
    boolean isAnothers = !told.has(name) && out.get(name).filter(saysOtherwise).isPresent();
    return !isAnothers && told.putOnce(name, label.getBytes(UTF_8));
  }

  /** Lists the names of the entries after a position that no longer stand. */
  void noteGivenUp(long after, Predicate<Label> stands) throws IOException {
    record Named(String name, Label label) {}
    List<Named> later = new ArrayList<>();
    for (Path file : told.files(".xml")) {
      String name = file.getFileName().toString();
      labelAfter(after, name).ifPresent(label -> later.add(new Named(name, label)));
    }
    later.sort(Comparator.comparingLong(named -> -named.label().position()));
    for (Named named : later) {
      // A restore keeps the log up to some entry, so all the earlier ones stand too.
      if (stands.test(named.label())) {
        return;
      }
      givenUp.putOnce(named.name(), new byte[0]);
    }
  }

  /** Retires the listed names that the bank has undone, which are those after its cursor. */
  void retireGivenUp(long cursor) throws IOException {
    for (Path file : givenUp.files(".xml")) {
      String name = file.getFileName().toString();
      if (labelAfter(cursor, name).isPresent()) {
        told.put(name, RETIRED);
      }
      Files.delete(file);
    }
    Spool.flush(givenUp.directory());
  }

  private Optional<Label> labelAfter(long position, String name) throws IOException {
    return told.text(name).flatMap(Label::parse).filter(label -> label.position() > position);
  }

  private static String name(String stem, String kind) {
    return stem + "." + kind + ".xml";
  }
}
