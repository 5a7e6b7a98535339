# A whole configuration for watching a mesh: prometheus --config.file=prometheus.yml
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # Every node serves the whole mesh's figures, so a few in different regions are enough.
  # Keep "tidepool" in the job's name, so that a target which has never answered is reported.
  - job_name: tidepool
    static_configs:
      - targets: ["127.0.0.1:7441"]
