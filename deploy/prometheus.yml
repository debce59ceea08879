global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # The alert rules treat each job whose name starts with "gyre" as one cluster.
  - job_name: gyre
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/gyre/ca.pem
    authorization:
      credentials_file: /etc/prometheus/gyre/read.token
    static_configs:
      - targets: ["alpha:7400", "beta:7400", "gamma:7400"]
