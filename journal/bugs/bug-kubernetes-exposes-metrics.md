# The Kubernetes manifest served tenants' metrics to the whole network

- **Found by:** a model that read the code.
- **Symptom:** Every pod could read the names and the load of tenants.
- **Cause:** The probe needs the metrics port on the pod's address, and nothing restricted it.
- **Fix:** A network policy admits only the namespace `monitoring` to that port.
- **Tests:** `test_only_the_monitoring_namespace_reaches_the_metrics`, which reads the manifest. No Kubernetes has run the policy.
- **Cost:** The network plugin must enforce policies.
