package io.mendlog.examples;

import java.util.Objects;
import java.util.function.Supplier;

/** A message that cannot be used, however often it is tried. */
final class BadMessage extends RuntimeException {
  BadMessage(String why) {
    super(why);
  }

  static void require(boolean holds, String why) {
    if (!holds) {
      throw new BadMessage(why);
    }
  }

  /** Reads a required field. The library gives null for each element on its path that is absent. */
  static <T> T field(String name, Supplier<T> path) {
    try {
      return Objects.requireNonNull(path.get());
    } catch (NullPointerException | IndexOutOfBoundsException absent) {
      throw new BadMessage(name + " is missing");
    } catch (IllegalArgumentException malformed) {
      throw new BadMessage(name + " is malformed");
    }
  }
}
