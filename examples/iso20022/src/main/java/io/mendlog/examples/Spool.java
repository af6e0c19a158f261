package io.mendlog.examples;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** A directory whose files appear whole, and survive a power cut. */
record Spool(Path directory) {
  static Spool open(Path directory) throws IOException {
    return new Spool(Files.createDirectories(directory));
  }

  Path path(String name) {
    return directory.resolve(name);
  }

  List<Path> messages() throws IOException {
    try (var files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".xml")).sorted().toList();
    }
  }

  void put(String name, byte[] contents) throws IOException {
    Path partial = Files.write(path(name + ".partial"), contents);
    flush(partial);
    Files.move(partial, path(name), StandardCopyOption.ATOMIC_MOVE);
    flush(directory);
  }

  private static void flush(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
