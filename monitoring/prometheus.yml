# Watches plants/demo.toml at the base port 7000. A plant's plant.json has the address of each process.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: fabric
    static_configs:
      - targets:
          - 127.0.0.1:7000
          - 127.0.0.1:7003
          - 127.0.0.1:7006
          - 127.0.0.1:7009
          - 127.0.0.1:7012
          - 127.0.0.1:7015
          - 127.0.0.1:7018
          - 127.0.0.1:7021
          - 127.0.0.1:7024
          - 127.0.0.1:7027
          - 127.0.0.1:7030
          - 127.0.0.1:7033
          - 127.0.0.1:7036
