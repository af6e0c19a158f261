package io.mendlog.client;

import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.function.Executable;

/** Marks a test as expected to fail. See "A bug that stays open" in CONTRIBUTING.md. */
final class KnownBug {
  private KnownBug() {}

  /** Passes only if an assertion in {@code test} fails with a message that contains {@code reason}. */
  static void expect(String reason, Executable test) {
    AssertionError failure =
        assertThrows(AssertionError.class, test, "this known bug no longer shows");
    if (!String.valueOf(failure.getMessage()).contains(reason)) {
      throw failure;
    }
  }
}
