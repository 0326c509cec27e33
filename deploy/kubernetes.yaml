# Three gateways that share a PostgreSQL store. docs/deploying-gateways.md says how to change their prices.
# Build the image from deploy/Containerfile, push it, give its name below, and make the secret with:
#   kubectl create secret generic meterline-gate --from-file=provider.key --from-literal=PGPASSWORD=...
apiVersion: v1
kind: ConfigMap
metadata:
  name: meterline-gate
data:
  network.toml: |
    # The network file of the fleet's operator goes here.
  gate.toml: |
    listen = "0.0.0.0:8402"
    origins = ["https://api.example.com"]
    upstream = "http://vllm:8000"
    server = "vllm"
    network_file = "network.toml"
    key_file = "/keys/provider.key"
    # If a private authority signed the database's certificate, mount its own and add ?sslrootcert=FILE.
    store = "postgres://meterline@postgres/meterline"
    drain_s = 120
    # The kubelet can take two minutes to update this file in every pod.
    price_grace_s = 600

    [[model]]
    name = "meta-llama/Llama-3.1-8B-Instruct"
    input = "$0.60 / 1M"
    output = "$2.40 / 1M"
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: meterline-gate
spec:
  replicas: 3
  strategy:
    rollingUpdate: { maxUnavailable: 0, maxSurge: 1 }
  selector:
    matchLabels: { app: meterline-gate }
  template:
    metadata:
      labels: { app: meterline-gate }
    spec:
      # The pause before the signal, `drain_s`, and 20 s to close the calls that are left.
      terminationGracePeriodSeconds: 145
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532 }
      # A secret's files belong to root, and a key file must be readable by its owner alone.
      initContainers:
        - name: keys
          image: registry.example.com/meterline
          command: [sh, -c, "install -m 600 /secret/*.key /keys"]
          volumeMounts:
            - { name: secret, mountPath: /secret }
            - { name: keys, mountPath: /keys }
      containers:
        - name: gate
          image: registry.example.com/meterline
          args: [gate, /config/gate.toml, --http, "0.0.0.0:9402"]
          env:
            - name: PGPASSWORD
              valueFrom:
                secretKeyRef: { name: meterline-gate, key: PGPASSWORD }
          ports:
            - { name: http, containerPort: 8402 }
            - { name: metrics, containerPort: 9402 }
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            periodSeconds: 1
          lifecycle:
            preStop:
              exec: { command: [sleep, "5"] }
          resources:
            requests: { cpu: "1", memory: 2Gi }
          volumeMounts:
            - { name: config, mountPath: /config }
            - { name: keys, mountPath: /keys, readOnly: true }
      volumes:
        - { name: config, configMap: { name: meterline-gate } }
        - { name: secret, secret: { secretName: meterline-gate } }
        - { name: keys, emptyDir: { medium: Memory } }
---
apiVersion: v1
kind: Service
metadata:
  name: meterline-gate
spec:
  selector: { app: meterline-gate }
  ports:
    - { name: http, port: 80, targetPort: http }
