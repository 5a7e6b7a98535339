# For "promtool test rules": the cases that take too long, or are too fine, to play on real nodes.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: churn, a small region's two routers, wide bounds and refusals are not a drop
    interval: 1m
    input_series:
      - {series: 'tidepool_category_nodes{mesh="m",field="region",category="churn",bound="low"}', values: 1000-2x30}
      - {series: 'tidepool_category_nodes{mesh="m",field="region",category="churn",bound="high"}', values: 1000-2x30}
      - {series: 'tidepool_category_nodes{mesh="m",field="region",category="small",bound="low"}', values: 4x15 2x15}
      - {series: 'tidepool_category_nodes{mesh="m",field="region",category="small",bound="high"}', values: 4x15 2x15}
      - {series: 'tidepool_category_nodes{mesh="m",field="region",category="doubt",bound="low"}', values: 100x15 70x15}
      - {series: 'tidepool_category_nodes{mesh="m",field="region",category="doubt",bound="high"}', values: 100x30}
      - {series: 'tidepool_category_nodes{mesh="m",field="region",category="refused",bound="low"}', values: 100x15 stale}
      - {series: 'tidepool_category_nodes{mesh="m",field="region",category="refused",bound="high"}', values: 100x15 stale}
    alert_rule_test:
      - {eval_time: 25m, alertname: TidepoolRegionDrop}

  - name: a quarter of a region is a drop, for 30 minutes
    interval: 1m
    input_series:
      - {series: 'tidepool_category_nodes{mesh="m",field="region",category="north",bound="low"}', values: 100x5 75x40}
      - {series: 'tidepool_category_nodes{mesh="m",field="region",category="north",bound="high"}', values: 100x5 75x40}
    promql_expr_test:
      - expr: count by (category) (ALERTS{alertname="TidepoolRegionDrop",alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{category="north"}', value: 1}]
    alert_rule_test:
      - {eval_time: 40m, alertname: TidepoolRegionDrop}

  - name: only Tidepool's own targets are reported down, and problems once they last
    interval: 1m
    input_series:
      - {series: 'up{job="j",instance="router"}', values: 1x2 0x20}
      - {series: 'up{job="j",instance="printer"}', values: 1x2 0x20}
      - {series: 'tidepool_epoch_seconds{job="j",instance="router",mesh="m"}', values: 45x2 stale}
      - {series: 'tidepool_problem{job="j",instance="other",mesh="m",kind="wrong_key"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TidepoolNodeDown",instance="router"}', value: 1}
          - {labels: '{alertname="TidepoolNodeProblem",instance="other"}', value: 1}

  - name: a partition lasts through refusals and ends with the first whole answer
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="cut",mesh="m"}', values: 1x4 0x2 1x2}
      - {series: 'tidepool_converged{instance="healed",mesh="m"}', values: 1x4 0 1x4}
      - {series: 'tidepool_answer_partition{instance="cut",mesh="m"}', values: 1x4 stale _ _ 1x2}
      - {series: 'tidepool_answer_partition{instance="healed",mesh="m"}', values: 1x4 stale 0x4}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidepoolPartition",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="cut"}', value: 1}]

  - name: with an epoch of an hour, a drop is seen across 90 minutes of refusals, and the partition outlasts 90 more
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="a",mesh="m"}', values: 1x59 0x89 1x9 0x89 1x9}
      - {series: 'tidepool_answer_partition{instance="a",mesh="m"}', values: 0x59 stale _x89 1x9 stale _x89 0x9}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="west",bound="low"}', values: 8x59 stale _x89 0x9 stale _x89 8x9}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="west",bound="high"}', values: 8x59 stale _x89 0x9 stale _x89 8x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 149m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 175m
        exp_samples:
          - {labels: '{alertname="TidepoolRegionDrop"}', value: 1}
          - {labels: '{alertname="TidepoolPartition"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 249m
        exp_samples: [{labels: '{alertname="TidepoolPartition"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 251m
        exp_samples: []

  - name: a router that has moved to another mesh takes no label along, and its loneliness there hides none
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="moved",mesh="bench"}', values: 1x4 stale}
      - {series: 'tidepool_answer_partition{instance="moved",mesh="bench"}', values: 1x4 stale}
      - {series: 'tidepool_converged{instance="moved",mesh="m"}', values: _x5 1x20}
      - {series: 'tidepool_answer_partition{instance="moved",mesh="m"}', values: _x5 0x20}
      - {series: 'tidepool_nodes{instance="cut",mesh="bench",bound="high"}', values: 1x4 stale}
      - {series: 'tidepool_converged{instance="cut",mesh="m"}', values: _x5 1x20}
      - {series: 'tidepool_answer_partition{instance="cut",mesh="m"}', values: _x5 1x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidepoolPartition",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="cut"}', value: 1}]

  - name: a target that never answered, or is another program, is down
    interval: 1m
    input_series:
      - {series: 'up{job="tidepool",instance="typo"}', values: 0x10}
      - {series: 'up{job="tidepool",instance="printer"}', values: 1x10}
      - {series: 'up{job="tidepool",instance="router"}', values: 1x10}
      - {series: 'tidepool_converged{job="tidepool",instance="router",mesh="m"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TidepoolNodeDown",instance="typo"}', value: 1}
          - {labels: '{alertname="TidepoolNodeDown",instance="printer"}', value: 1}

  - name: a node that is cut off alone is no outage of the regions
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="a",mesh="m"}', values: 1x10}
      - {series: 'tidepool_alone{instance="a",mesh="m"}', values: 0x4 1x5}
      - {series: 'tidepool_answer_partition{instance="a",mesh="m"}', values: 0x4 1x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="west",bound="low"}', values: 8x4 0x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="west",bound="high"}', values: 8x4 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="TidepoolNodeAlone"}', value: 1}]

  - name: a region that is cut off with a scraped node in it has dropped, and no other has while the larger side refuses
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="large",mesh="m"}', values: 1x4 0 1x4}
      - {series: 'tidepool_answer_minority{instance="large",mesh="m"}', values: 0x4 stale 0x4}
      - {series: 'tidepool_converged{instance="small",mesh="m"}', values: 1x10}
      - {series: 'tidepool_answer_minority{instance="small",mesh="m"}', values: 0x4 1x5}
      - {series: 'tidepool_nodes{instance="large",mesh="m",bound="low"}', values: 40x4 stale 30x4}
      - {series: 'tidepool_nodes{instance="large",mesh="m",bound="high"}', values: 40x4 stale 30x4}
      - {series: 'tidepool_category_nodes{instance="large",mesh="m",field="region",category="north",bound="low"}', values: 30x4 stale 30x4}
      - {series: 'tidepool_category_nodes{instance="large",mesh="m",field="region",category="north",bound="high"}', values: 30x4 stale 30x4}
      - {series: 'tidepool_category_nodes{instance="large",mesh="m",field="region",category="west",bound="low"}', values: 10x4 stale 0x4}
      - {series: 'tidepool_category_nodes{instance="large",mesh="m",field="region",category="west",bound="high"}', values: 10x4 stale 0x4}
      - {series: 'tidepool_nodes{instance="small",mesh="m",bound="low"}', values: 40x4 10x5}
      - {series: 'tidepool_nodes{instance="small",mesh="m",bound="high"}', values: 40x4 10x5}
      - {series: 'tidepool_category_nodes{instance="small",mesh="m",field="region",category="north",bound="low"}', values: 30x4 0x5}
      - {series: 'tidepool_category_nodes{instance="small",mesh="m",field="region",category="north",bound="high"}', values: 30x4 0x5}
      - {series: 'tidepool_category_nodes{instance="small",mesh="m",field="region",category="west",bound="low"}', values: 10x10}
      - {series: 'tidepool_category_nodes{instance="small",mesh="m",field="region",category="west",bound="high"}', values: 10x10}
    promql_expr_test:
      - expr: count by (category) (ALERTS{alertname="TidepoolRegionDrop"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (category) (ALERTS{alertname="TidepoolRegionDrop"})
        eval_time: 8m
        exp_samples: [{labels: '{category="west"}', value: 1}]

  - name: a lone node that restarts is still alone, and no partition
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="a",mesh="m"}', values: 1x4 0x5}
      - {series: 'tidepool_joined{instance="a",mesh="m"}', values: 1x4 0x5}
      - {series: 'tidepool_alone{instance="a",mesh="m"}', values: 1x4 0x5}
      - {series: 'tidepool_links{instance="a",mesh="m"}', values: 0x10}
      - {series: 'tidepool_problem{instance="a",mesh="m",kind="no_peers"}', values: 1x10}
      - {series: 'tidepool_answer_partition{instance="a",mesh="m"}', values: 1x4 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="TidepoolNodeAlone"}', value: 1}]

  - name: a lone node that comes back is no partition while it waits for an answer
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="a",mesh="m"}', values: 1x4 0x5}
      - {series: 'tidepool_alone{instance="a",mesh="m"}', values: 1x4 0x5}
      - {series: 'tidepool_nodes{instance="a",mesh="m",bound="high"}', values: 1x4 stale}
      - {series: 'tidepool_answer_partition{instance="a",mesh="m"}', values: 1x4 stale}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 6m, exp_samples: []}

  - name: a region that fails with a scraped node in it has dropped at once
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="dead",mesh="m"}', values: 1x4 stale}
      - {series: 'tidepool_answer_partition{instance="dead",mesh="m"}', values: 0x4 stale}
      - {series: 'tidepool_nodes{instance="dead",mesh="m",bound="low"}', values: 16x4 stale}
      - {series: 'tidepool_converged{instance="a",mesh="m"}', values: 1x10}
      - {series: 'tidepool_nodes{instance="a",mesh="m",bound="high"}', values: 16x4 11x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="north",bound="low"}', values: 5x4 0x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="north",bound="high"}', values: 5x4 0x5}
    promql_expr_test:
      - expr: count by (category) (ALERTS{alertname="TidepoolRegionDrop"})
        eval_time: 5m
        exp_samples: [{labels: '{category="north"}', value: 1}]

  - name: a region that fails with a scraped node in it has dropped at once, though an earlier loss had labeled the mesh
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="dead",mesh="m"}', values: 1x4 stale}
      - {series: 'tidepool_answer_partition{instance="dead",mesh="m"}', values: 1x4 stale}
      - {series: 'tidepool_nodes{instance="dead",mesh="m",bound="low"}', values: 16x4 stale}
      - {series: 'tidepool_converged{instance="a",mesh="m"}', values: 1x10}
      - {series: 'tidepool_nodes{instance="a",mesh="m",bound="high"}', values: 16x4 11x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="north",bound="low"}', values: 5x4 0x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="north",bound="high"}', values: 5x4 0x5}
    promql_expr_test:
      - expr: count by (category) (ALERTS{alertname="TidepoolRegionDrop"})
        eval_time: 5m
        exp_samples: [{labels: '{category="north"}', value: 1}]

  - name: the smaller side of a cut does not speak for the mesh when the scrapes of both fail in turn
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="large",mesh="m"}', values: 1x5 stale 1x3}
      - {series: 'tidepool_answer_minority{instance="large",mesh="m"}', values: 0x5 stale 0x3}
      - {series: 'tidepool_answer_partition{instance="large",mesh="m"}', values: 1x5 stale 1x3}
      - {series: 'tidepool_nodes{instance="large",mesh="m",bound="low"}', values: 12x5 stale 12x3}
      - {series: 'tidepool_nodes{instance="large",mesh="m",bound="high"}', values: 12x5 stale 12x3}
      - {series: 'tidepool_category_nodes{instance="large",mesh="m",field="region",category="north",bound="low"}', values: 8x5 stale 8x3}
      - {series: 'tidepool_category_nodes{instance="large",mesh="m",field="region",category="north",bound="high"}', values: 8x5 stale 8x3}
      - {series: 'tidepool_converged{instance="small",mesh="m"}', values: 1x4 stale 1x4}
      - {series: 'tidepool_answer_minority{instance="small",mesh="m"}', values: 1x4 stale 1x4}
      - {series: 'tidepool_answer_partition{instance="small",mesh="m"}', values: 1x4 stale 1x4}
      - {series: 'tidepool_nodes{instance="small",mesh="m",bound="low"}', values: 4x4 stale 4x4}
      - {series: 'tidepool_nodes{instance="small",mesh="m",bound="high"}', values: 4x4 stale 4x4}
      - {series: 'tidepool_category_nodes{instance="small",mesh="m",field="region",category="north",bound="low"}', values: 0x4 stale 0x4}
      - {series: 'tidepool_category_nodes{instance="small",mesh="m",field="region",category="north",bound="high"}', values: 0x4 stale 0x4}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="TidepoolRegionDrop"}', eval_time: 6m, exp_samples: []}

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
      - {series: 'tidepool_answer_minority{instance="dead",mesh="m"}', values: 0x4 stale}
      - {series: 'tidepool_answer_minority{instance="lone",mesh="m"}', values: 1x10}
      - {series: 'tidepool_answer_minority{instance="a",mesh="m"}', values: 0x10}
    promql_expr_test:
      - expr: count by (category) (ALERTS{alertname="TidepoolRegionDrop"})
        eval_time: 5m
        exp_samples: [{labels: '{category="north"}', value: 1}]

  - name: an outage of over half is a drop, two minutes after it took the last scraped node of the majority
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="dead",mesh="m"}', values: 1x4 stale}
      - {series: 'tidepool_answer_minority{instance="dead",mesh="m"}', values: 0x4 stale}
      - {series: 'tidepool_converged{instance="a",mesh="m"}', values: 1x10}
      - {series: 'tidepool_answer_minority{instance="a",mesh="m"}', values: 0x4 1x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="north",bound="low"}', values: 12x4 0x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="north",bound="high"}', values: 12x4 0x5}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="TidepoolRegionDrop"}', eval_time: 5m, exp_samples: []}
      - expr: count by (category) (ALERTS{alertname="TidepoolRegionDrop"})
        eval_time: 7m
        exp_samples: [{labels: '{category="north"}', value: 1}]

  - name: each half of an even cut between two regions has lost the other
    interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="a",mesh="m"}', values: 1x10}
      - {series: 'tidepool_answer_minority{instance="a",mesh="m"}', values: 0x10}
      - {series: 'tidepool_nodes{instance="a",mesh="m",bound="low"}', values: 12x4 6x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="north",bound="low"}', values: 6x4 6x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="south",bound="low"}', values: 6x4 0x5}
      - {series: 'tidepool_nodes{instance="a",mesh="m",bound="high"}', values: 12x4 6x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="north",bound="high"}', values: 6x4 6x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="south",bound="high"}', values: 6x4 0x5}
      - {series: 'tidepool_converged{instance="b",mesh="m"}', values: 1x10}
      - {series: 'tidepool_answer_minority{instance="b",mesh="m"}', values: 0x10}
      - {series: 'tidepool_nodes{instance="b",mesh="m",bound="low"}', values: 12x4 6x5}
      - {series: 'tidepool_category_nodes{instance="b",mesh="m",field="region",category="north",bound="low"}', values: 6x4 0x5}
      - {series: 'tidepool_category_nodes{instance="b",mesh="m",field="region",category="south",bound="low"}', values: 6x4 6x5}
      - {series: 'tidepool_nodes{instance="b",mesh="m",bound="high"}', values: 12x4 6x5}
      - {series: 'tidepool_category_nodes{instance="b",mesh="m",field="region",category="north",bound="high"}', values: 6x4 0x5}
      - {series: 'tidepool_category_nodes{instance="b",mesh="m",field="region",category="south",bound="high"}', values: 6x4 6x5}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="TidepoolRegionDrop"}', eval_time: 4m, exp_samples: []}
      - expr: count by (category) (ALERTS{alertname="TidepoolRegionDrop"})
        eval_time: 5m
        exp_samples: [{labels: '{category="north"}', value: 1}, {labels: '{category="south"}', value: 1}]

  - name: lost scrapes end no alert and restart no wait, and the first good one without the cause does
    interval: 1m
    input_series:
      - {series: 'up{job="tidepool",instance="a"}', values: 1x6 0 1x6 0 0 1x10}
      - {series: 'tidepool_converged{job="tidepool",instance="a",mesh="m"}', values: 0x6 stale 0x6 stale _ 0x3 1x6}
      - {series: 'tidepool_alone{job="tidepool",instance="a",mesh="m"}', values: 1x6 stale 1x6 stale _ 1x3 0x6}
      - {series: 'tidepool_answer_age_seconds{job="tidepool",instance="a",mesh="m"}', values: 500x6 stale 500x6 stale _ 500x3 5x6}
      - {series: 'tidepool_epoch_seconds{job="tidepool",instance="a",mesh="m"}', values: 45x6 stale 45x6 stale _ 45x10}
      - {series: 'tidepool_problem{job="tidepool",instance="a",mesh="m",kind="disk_full"}', values: 1x6 stale 1x6 stale _ 1x3 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="TidepoolNodeAlone"}', value: 1}
          - {labels: '{alertname="TidepoolAnswerStale"}', value: 1}
          - {labels: '{alertname="TidepoolNodeProblem"}', value: 1}
      - {expr: ALERTS, eval_time: 21m, exp_samples: []}

  - name: a node that stays down keeps only the alert for that
    interval: 1m
    input_series:
      - {series: 'up{job="tidepool",instance="a"}', values: 1x2 0x20}
      - {series: 'tidepool_converged{job="tidepool",instance="a",mesh="m"}', values: 1x2 stale}
      - {series: 'tidepool_alone{job="tidepool",instance="a",mesh="m"}', values: 1x2 stale}
      - {series: 'tidepool_problem{job="tidepool",instance="a",mesh="m",kind="disk_full"}', values: 1x2 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 14m
        exp_samples: [{labels: '{alertname="TidepoolNodeDown"}', value: 1}]
