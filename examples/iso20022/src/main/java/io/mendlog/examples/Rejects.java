package io.mendlog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/** The messages that a person must look at, in {@code bad/}, each with a {@code .why} file. */
record Rejects(Spool bad) {
  private static final String WHY = ".why";
  private static final int MAX_NAME_BYTES = 255;

  /** Keeps a message that came from the ledger. */
  void keep(String name, byte[] message, String why) throws IOException {
    bad.put(name + WHY, (why + "\n").getBytes(UTF_8));
    bad.put(name, message);
  }

  /** Moves one of the bank's files here. It keeps its name, unless that is taken or too long. */
  void move(Path file, String why) throws IOException {
    Path target = bad.directory().resolve(file.getFileName());
    String text = why + "\n";
    int nameBytes = uriOf(file).replaceAll(".*/", "").replaceAll("%..", "_").length();
    if (nameBytes + WHY.length() > MAX_NAME_BYTES
        || Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
      target = bad.path(UUID.randomUUID() + ".xml");
      text += "It was " + uriOf(file) + "\n";
    }
    bad.put(Path.of(URI.create(uriOf(target) + WHY)), text.getBytes(UTF_8));
    Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
    Spool.flush(bad.directory());
    Spool.flush(file.getParent());
  }

  /** A URI keeps every byte of a name. A string keeps only those that the locale can decode. */
  private static String uriOf(Path file) {
    return file.toUri().toString().replaceAll("/$", "");
  }
}
