# For a real site. A trial site needs neither `scheme` nor `tls_config`. docs/operate/monitoring.md says how to write
# targets.json.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: meridian
    scheme: https
    tls_config:
      ca_file: credentials/authority.crt
      cert_file: credentials/viewer.pem
      key_file: credentials/viewer.pem
    file_sd_configs:
      - files: [targets.json]
