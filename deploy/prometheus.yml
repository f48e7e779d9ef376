# Scrapes a cluster. Put this file and alerts.yml in the output directory of `nearfield init`, or
# copy the three files that it names to the Prometheus host.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: nearfield
    scheme: https
    tls_config:
      ca_file: credentials/authority.pem
      # A node cannot replay a certificate, unlike a token. It accepts one only under this name.
      server_name: node.nearfield.internal
      cert_file: credentials/monitor.pem
      key_file: credentials/monitor.pem
    file_sd_configs:
      - files: [prometheus-targets.json]
