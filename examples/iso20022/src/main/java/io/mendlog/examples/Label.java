package io.mendlog.examples;

import io.mendlog.client.Entry;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies an entry, briefly enough for a {@code MsgId}. Its position alone does not, because a
 * restore gives the positions that it gave up to later entries.
 */
record Label(long position, Instant time) {
  private static final Pattern TEXT = Pattern.compile("(\\d+)-([0-9a-z]+)");

  static Label of(Entry entry) {
    return new Label(entry.position(), entry.time());
  }

  static Optional<Label> parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    long nanos = Long.parseLong(parts.group(2), Character.MAX_RADIX);
    return Optional.of(new Label(Long.parseLong(parts.group(1)), Instant.EPOCH.plusNanos(nanos)));
  }

  @Override
  public String toString() {
    long nanos = ChronoUnit.NANOS.between(Instant.EPOCH, time);
    return position + "-" + Long.toString(nanos, Character.MAX_RADIX);
  }
}
