# The objects that all of a cluster's members share. `mendlog init` fills in each "${key}"; see docs/deploying.md.
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: "${cluster}"
  namespace: "${namespace}"
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: mendlog
      app.kubernetes.io/instance: "${cluster}"
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: "${cluster}"
  namespace: "${namespace}"
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: mendlog
      app.kubernetes.io/instance: "${cluster}"
  policyTypes: [Ingress]
  ingress:
    - ports:
        - port: 7400
    # Port 7600 has no TLS or authentication. To admit Prometheus from another namespace, add a policy of your own.
    - ports:
        - port: 7500
        - port: 7600
      from:
        - podSelector: {}
