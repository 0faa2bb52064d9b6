# Write the targets with: segrelay topology --config cluster.yaml --prometheus > targets.json
rule_files: [alerts.yml]
scrape_configs:
  - job_name: segrelay
    scrape_interval: 5s
    file_sd_configs:
      - files: [targets.json]
  - job_name: segrelay-publisher
    scrape_interval: 5s
    # authorization: {credentials_file: ingest-token} # any stream's token, if the publishers require one
    static_configs:
      - targets: [127.0.0.1:8439] # Replace it with each publisher's --listen address.
