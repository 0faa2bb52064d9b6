# Write the targets with: segrelay topology --config cluster.yaml --prometheus > targets.json
rule_files: [alerts.yml]
scrape_configs:
  - job_name: segrelay
    scrape_interval: 5s
    file_sd_configs:
      - files: [targets.json]
