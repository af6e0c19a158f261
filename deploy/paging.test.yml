# For `promtool test rules`: how soon an outage pages. scripts/test-alerts.sh checks that the two intervals here are
# those of prometheus.yml.

rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: Writes that are refused from 60 s on page within 15 s, and a fail-over does not
    interval: 5s
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x30}
      - {series: 'mendlog_ready{cluster="stopped",replica="0"}', values: 1x11 0x18}
      - {series: 'mendlog_ready{cluster="failed over",replica="0"}', values: 1x11 0 0 1x16}
    promql_expr_test:
      - expr: group by (alertname, cluster) (max_over_time(ALERTS{alertstate="firing"}[1m]))
        eval_time: 75s
        exp_samples:
          - {labels: '{alertname="MendlogWritesRefused",cluster="stopped"}', value: 1}

  - name: Replicas that all vanish at 60 s page within 15 s
    interval: 5s
    input_series:
      - {series: 'up{job="mendlog",instance="a"}', values: 1x11 0x18}
    promql_expr_test:
      - expr: group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 75s
        exp_samples:
          - {labels: '{alertname="MendlogUnreachable"}', value: 1}
