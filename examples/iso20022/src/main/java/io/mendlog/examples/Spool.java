package io.mendlog.examples;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** A directory whose files appear whole, and survive a power cut. */
record Spool(Path directory) {
  static Spool open(Path directory) throws IOException {
    return new Spool(Files.createDirectories(directory));
  }

  Path path(String name) {
    return directory.resolve(name);
  }

  boolean has(String name) {
    return Files.exists(path(name));
  }

  Optional<byte[]> get(String name) throws IOException {
    try {
      return Optional.of(Files.readAllBytes(path(name)));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  Optional<String> text(String name) throws IOException {
    return get(name).map(bytes -> new String(bytes, StandardCharsets.UTF_8));
  }

  List<Path> files(String suffix) throws IOException {
    try (var files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  void put(String name, byte[] contents) throws IOException {
    put(path(name), contents);
  }

  void put(Path file, byte[] contents) throws IOException {
    Files.move(partial(contents), file, StandardCopyOption.ATOMIC_MOVE);
    flush(directory);
  }

  /** Writes a file unless it exists. Returns false if it exists with other contents. */
  boolean putOnce(String name, byte[] contents) throws IOException {
    Optional<byte[]> first = get(name);
    if (first.isEmpty()) {
      Path partial = partial(contents);
      synchronized (this) {
        first = get(name);
        if (first.isEmpty()) {
          Files.move(partial, path(name), StandardCopyOption.ATOMIC_MOVE);
        }
      }
      Files.deleteIfExists(partial);
    }
    flush(directory);
    return Arrays.equals(first.orElse(contents), contents);
  }

  /** Each has a name of its own, since two threads may be writing the same file. */
  private Path partial(byte[] contents) throws IOException {
    Path partial = Files.write(path(UUID.randomUUID() + ".partial"), contents);
    flush(partial);
    return partial;
  }

  static void flush(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
