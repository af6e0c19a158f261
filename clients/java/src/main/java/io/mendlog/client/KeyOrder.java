package io.mendlog.client;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The order of a seat's keys in a list, whose last is the current one. A proof shows that a key was
 * current at some position, but not that it still is, so the list keeps such positions in comments.
 *
 * @param keys the keys, in their order
 * @param positions the latest position at which each key is known to have been current, by its ID
 */
record KeyOrder(List<ReplicaKey> keys, SortedMap<String, Long> positions) {
  private static final String COMMENT = "# key %s was current at position %s";
  private static final Pattern POSITION =
      Pattern.compile(COMMENT.formatted("([0-9a-f]{8})", "(" + ProofText.NUMBER + ")"));

  /** Reads the positions from the lines of a list that has these keys. */
  static KeyOrder of(List<ReplicaKey> keys, List<String> lines) {
    var positions = new TreeMap<String, Long>();
    for (String line : lines) {
      Matcher found = POSITION.matcher(line);
      if (found.matches() && keys.stream().anyMatch(key -> id(key).equals(found.group(1)))) {
        long position = Long.parseUnsignedLong(found.group(2));
        if (position >= 0) {
          positions.merge(found.group(1), position, Math::max);
        }
      }
    }
    return new KeyOrder(keys, positions);
  }

  /** Where the list last has this key, or -1. */
  int lastIndexOf(ReplicaKey key) {
    return keys.stream().map(ReplicaKey::line).toList().lastIndexOf(key.line());
  }

  /**
   * This order, with a key that was current at a position. A new key goes before its seat's later
   * keys. A listed key moves only to pass those that are known to be earlier.
   */
  KeyOrder with(ReplicaKey key, long currentAt) {
    var known = new TreeMap<>(positions);
    long position = known.merge(id(key), currentAt, Math::max);
    IntToLongFunction ofSeat =
        at -> keys.get(at).name().equals(key.name()) ? known.getOrDefault(id(keys.get(at)), 0L) : 0;
    var reordered = new ArrayList<>(keys);
    int listed = lastIndexOf(key);
    int place;
    if (listed < 0) {
      IntStream later = IntStream.range(0, keys.size()).filter(at -> ofSeat.applyAsLong(at) > position);
      place = later.min().orElse(keys.size());
    } else {
      IntStream earlier =
          IntStream.range(listed, keys.size())
              .filter(at -> ofSeat.applyAsLong(at) > 0 && ofSeat.applyAsLong(at) < position);
      place = earlier.max().orElse(listed);
      reordered.remove(listed);
    }
    reordered.add(place, key);
    return new KeyOrder(reordered, known);
  }

  /** The list as text. */
  String text() {
    var text = new StringBuilder();
    keys.forEach(key -> text.append(key.line()).append('\n'));
    positions.forEach((id, position) -> text.append(COMMENT.formatted(id, position)).append('\n'));
    return text.toString();
  }

  private static String id(ReplicaKey key) {
    return HexFormat.of().formatHex(key.id());
  }
}
