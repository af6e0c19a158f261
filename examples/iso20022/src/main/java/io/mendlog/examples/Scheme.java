package io.mendlog.examples;

import io.mendlog.client.AccountState;
import io.mendlog.client.Client;
import io.mendlog.client.Tls;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;

/** A gateway's settings: how to reach the ledger, and who the scheme's members are. */
final class Scheme {
  /** A bank's number in the ledger, and its settlement account. */
  record Member(int bank, long account) {}

  private static final Pattern BRANCH_BIC =
      Pattern.compile("[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{5}");

  private final Properties settings = new Properties();
  private final Map<String, Member> members = new HashMap<>();
  final Currency currency;
  final Duration timeout;
  final Member self;

  /** Whether nothing else sends transfers with the bank's certificates. */
  final boolean isOnlySender;

  Scheme(Path file) throws IOException {
    settings.load(new StringReader(Files.readString(file).replaceFirst("^\\uFEFF", "")));
    for (String key : settings.stringPropertyNames()) {
      if (key.endsWith(".bank") || key.endsWith(".account")) {
        addMember(key.substring(0, key.lastIndexOf('.')));
      }
    }
    currency = Currency.getInstance(setting("currency"));
    if (currency.getDefaultFractionDigits() < 0) {
      throw new IllegalArgumentException(
          "ISO 4217 gives " + currency + " no minor unit, so its amounts cannot be converted");
    }
    timeout = Duration.ofSeconds(Long.parseLong(setting("timeout-seconds")));
    self = member("the setting bic", List.of(setting("bic")));
    String onlySender = settings.getProperty("only-sender", "false").strip();
    if (!onlySender.matches("(?i)true|false")) {
      throw new IllegalArgumentException("the setting only-sender must be true or false");
    }
    isOnlySender = Boolean.parseBoolean(onlySender);
  }

  Client connect() {
    Tls tls =
        Tls.fromFiles(Path.of(setting("ca")), Path.of(setting("cert")), Path.of(setting("key")));
    return Client.builder(setting("replicas").split("\\s*,\\s*")).tls(tls).build();
  }

  /** Refuses settings that would make the gateway report one currency's amounts as another's. */
  void checkAgainst(Client ledger) {
    Client.await(ledger.account(self.account()))
        .map(AccountState::account)
        .filter(it -> it.bank() == self.bank() && it.currency().equals(currency.getCurrencyCode()))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "bank %d has no %s account %d: correct gateway.properties"
                        .formatted(self.bank(), currency, self.account())));
  }

  private void addMember(String id) {
    var member =
        new Member(
            BadMessage.field(id + ".bank", () -> Integer.parseInt(setting(id + ".bank"))),
            BadMessage.field(
                id + ".account", () -> Long.parseUnsignedLong(setting(id + ".account"))));
    Member other = members.put(canonical(id), member);
    if (other != null && !other.equals(member)) {
      throw new IllegalArgumentException(
          "gateway.properties gives " + canonical(id) + " two different banks or accounts");
    }
  }

  /** A BIC that ends in XXX names the head office, as its first eight characters do. */
  private static String canonical(String id) {
    String upper = id.strip().toUpperCase(Locale.ROOT);
    boolean isHeadOffice = BRANCH_BIC.matcher(upper).matches() && upper.endsWith("XXX");
    return isHeadOffice ? upper.substring(0, 8) : upper;
  }

  Set<Member> members() {
    return Set.copyOf(members.values());
  }

  /** The one member that an agent's IDs name. IDs that the settings do not list are ignored. */
  Member member(String agent, List<String> ids) {
    BadMessage.require(!ids.isEmpty(), agent + " has no BICFI, MmbId, LEI or other ID");
    List<Member> named = ids.stream().flatMap(id -> listed(id).stream()).distinct().toList();
    String given = agent + " is " + String.join(" and ", ids);
    BadMessage.require(!named.isEmpty(), given + ", which gateway.properties does not list");
    BadMessage.require(named.size() == 1, given + ", which are different members");
    return named.get(0);
  }

  /** A branch that has no settings of its own has its head office's. */
  private Optional<Member> listed(String id) {
    String key = canonical(id);
    boolean isUnlistedBranch = BRANCH_BIC.matcher(key).matches() && !members.containsKey(key);
    return Optional.ofNullable(members.get(isUnlistedBranch ? key.substring(0, 8) : key));
  }

  long minorUnits(BigDecimal amount, String code) {
    BadMessage.require(currency.getCurrencyCode().equals(code), "the currency must be " + currency);
    try {
      return amount.scaleByPowerOfTen(currency.getDefaultFractionDigits()).longValueExact();
    } catch (ArithmeticException inexact) {
      throw new BadMessage("the amount is too large, or has too many decimals");
    }
  }

  BigDecimal decimal(long minorUnits) {
    return BigDecimal.valueOf(minorUnits, currency.getDefaultFractionDigits());
  }

  private String setting(String name) {
    return BadMessage.field("the setting " + name, () -> settings.getProperty(name)).strip();
  }
}
