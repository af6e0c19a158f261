# The objects of one member. `mendlog init` fills in each "${key}", and adds the secret's files; see docs/deploying.md.
#
# Each member is a StatefulSet of one pod. It then sees no other member's key, and a member that has lost its state
# volume can be removed, which a set of six pods allows only for its last.
---
apiVersion: v1
kind: Service
metadata:
  name: "${host}"
  namespace: "${namespace}"
spec:
  clusterIP: None
  # A replica becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: mendlog
    app.kubernetes.io/instance: "${cluster}"
    app.kubernetes.io/component: "${host}"
  ports:
    - { name: clients, port: 7400 }
    - { name: peers, port: 7500 }
    - { name: http, port: 7600 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: "${host}"
  namespace: "${namespace}"
spec:
  replicas: 1
  serviceName: "${host}"
  # A new image must not restart all the members at once. The operator deletes their pods one at a time.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      app.kubernetes.io/name: mendlog
      app.kubernetes.io/instance: "${cluster}"
      app.kubernetes.io/component: "${host}"
  template:
    metadata:
      labels:
        app.kubernetes.io/name: mendlog
        app.kubernetes.io/instance: "${cluster}"
        app.kubernetes.io/component: "${host}"
    spec:
      # The variables of a service called mendlog would look like settings.
      enableServiceLinks: false
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 10
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: mendlog
                  app.kubernetes.io/instance: "${cluster}"
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: mendlog
              app.kubernetes.io/instance: "${cluster}"
      containers:
        - name: mendlog
          image: "${image}"
          args: ["start", "--config", "/etc/mendlog/replica.toml"]
          ports:
            - { name: clients, containerPort: 7400 }
            - { name: peers, containerPort: 7500 }
            - { name: http, containerPort: 7600 }
          # A replica listens only once it has opened its disk, and a restart would not hasten that.
          startupProbe:
            httpGet: { path: /livez, port: http }
            periodSeconds: 2
            failureThreshold: 43200
          livenessProbe:
            httpGet: { path: /livez, port: http }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
            timeoutSeconds: 2
          # There is no limit on the processor, since a throttled replica delays payments.
          resources:
            requests:
              cpu: "${cpu}"
              memory: "${memory}"
            limits:
              memory: "${memory}"
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - { name: settings, mountPath: /etc/mendlog, readOnly: true }
            - { name: data, mountPath: /var/lib/mendlog }
            - { name: state, mountPath: /var/lib/mendlog-state }
      volumes:
        - name: settings
          secret:
            secretName: "${host}"
            defaultMode: 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: "${storage-class}"
        resources:
          requests:
            storage: "${disk-size}"
    # The member is known by this volume. Never restore it from a snapshot.
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: "${storage-class}"
        resources:
          requests:
            storage: 1Gi
---
apiVersion: v1
kind: Secret
metadata:
  name: "${host}"
  namespace: "${namespace}"
