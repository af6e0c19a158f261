# The parts of a Prometheus configuration that mendlog needs. The alerts expect the job to be called mendlog.

# With these two intervals, an outage fires its alert 10 to 20 s after the replicas report it. Prometheus's default
# for each is a minute. Alertmanager then adds its `group_wait`, 30 s by default: set that to 0s for `severity: page`.
global:
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: mendlog
    scrape_interval: 5s
    # Set `http` in each replica.toml to an internal address. The sample listens only on the loopback address.
    static_configs:
      - targets: [ledger-0:7600, ledger-1:7600, ledger-2:7600, ledger-3:7600, ledger-4:7600, ledger-5:7600]
