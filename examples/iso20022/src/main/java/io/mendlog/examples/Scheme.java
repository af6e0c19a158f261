package io.mendlog.examples;

import io.mendlog.client.AccountState;
import io.mendlog.client.Client;
import io.mendlog.client.Tls;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Currency;
import java.util.Properties;

/** A gateway's settings: how to reach the ledger, and who the scheme's members are. */
final class Scheme {
  /** A bank's number in the ledger, and its settlement account. */
  record Member(int bank, long account) {}

  private final Properties settings = new Properties();
  final Currency currency;
  final Duration timeout;
  final Member self;

  Scheme(Path file) throws IOException {
    try (var reader = Files.newBufferedReader(file)) {
      settings.load(reader);
    }
    currency = Currency.getInstance(setting("currency"));
    if (currency.getDefaultFractionDigits() < 0) {
      throw new IllegalArgumentException(
          "ISO 4217 gives " + currency + " no minor unit, so its amounts cannot be converted");
    }
    timeout = Duration.ofSeconds(Long.parseLong(setting("timeout-seconds")));
    self = member(setting("bic"));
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

  /** The member with a BIC. A branch that has no settings of its own has its head office's. */
  Member member(String bic) {
    boolean isUnlistedBranch = bic.length() == 11 && !settings.containsKey(bic + ".bank");
    String key = isUnlistedBranch ? bic.substring(0, 8) : bic;
    return new Member(
        Integer.parseInt(setting(key + ".bank")), Long.parseLong(setting(key + ".account")));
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
