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
    authorization:
      credentials_file: credentials/monitor.token
    file_sd_configs:
      - files: [prometheus-targets.json]
