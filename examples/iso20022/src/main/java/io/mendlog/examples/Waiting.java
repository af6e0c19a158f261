package io.mendlog.examples;

/** A step cannot be taken yet, and nothing of it has run. {@link Gateway#persist} repeats it. */
final class Waiting extends RuntimeException {
  Waiting(String why) {
    super(why);
  }
}
