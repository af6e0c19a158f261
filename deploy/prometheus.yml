# The parts of a Prometheus configuration that mendlog needs. The alerts expect the job to be called mendlog.

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: mendlog
    scrape_interval: 10s
    static_configs:
      - targets: [ledger-0:7600, ledger-1:7600, ledger-2:7600, ledger-3:7600, ledger-4:7600, ledger-5:7600]
