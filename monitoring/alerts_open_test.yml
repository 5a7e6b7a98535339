# Bug 352: this case is expected to fail.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a region that fails with a scraped node in it has dropped at once, though another node is alone
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="dead",mesh="m"}', values: 1x4 stale}
      - {series: 'tidepool_answer_partition{instance="dead",mesh="m"}', values: 1x4 stale}
      - {series: 'tidepool_nodes{instance="dead",mesh="m",bound="low"}', values: 15x4 stale}
      - {series: 'tidepool_nodes{instance="dead",mesh="m",bound="high"}', values: 15x4 stale}
      - {series: 'tidepool_converged{instance="lone",mesh="m"}', values: 1x10}
      - {series: 'tidepool_answer_partition{instance="lone",mesh="m"}', values: 1x10}
      - {series: 'tidepool_nodes{instance="lone",mesh="m",bound="low"}', values: 1x10}
      - {series: 'tidepool_nodes{instance="lone",mesh="m",bound="high"}', values: 1x10}
      - {series: 'tidepool_alone{instance="lone",mesh="m"}', values: 1x10}
      - {series: 'tidepool_converged{instance="a",mesh="m"}', values: 1x10}
      - {series: 'tidepool_answer_partition{instance="a",mesh="m"}', values: 1x10}
      - {series: 'tidepool_nodes{instance="a",mesh="m",bound="low"}', values: 15x4 10x5}
      - {series: 'tidepool_nodes{instance="a",mesh="m",bound="high"}', values: 15x4 10x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="north",bound="low"}', values: 5x4 0x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="north",bound="high"}', values: 5x4 0x5}
    promql_expr_test:
      - expr: count by (category) (ALERTS{alertname="TidepoolRegionDrop"})
        eval_time: 5m
        exp_samples: [{labels: '{category="north"}', value: 1}]
