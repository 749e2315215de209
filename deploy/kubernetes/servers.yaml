# What clients are given.
apiVersion: v1
kind: Service
metadata: {name: quirelog, namespace: quirelog}
spec:
  selector: {app: server}
  ports:
    - {name: https, port: 7400}
---
apiVersion: v1
kind: Service
metadata: {name: server, namespace: quirelog}
spec:
  clusterIP: None
  # A process that is stopping still answers the requests that others forward to it.
  publishNotReadyAddresses: true
  selector: {app: server}
  ports:
    - {name: https, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: server, namespace: quirelog}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: server}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: server, namespace: quirelog}
spec:
  serviceName: server
  replicas: 3
  ordinals: {start: 1}
  # An update still replaces one pod at a time.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: server}}
  template:
    metadata: {labels: {app: server}}
    spec:
      automountServiceAccountToken: false
      # A Service named quirelog would add QUIRELOG_* variables, which are options.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: server}}
      terminationGracePeriodSeconds: 30
      containers:
        - name: server
          image: quirelog:0.5.0
          args:
            - serve
            - --name=$(POD_NAME)
            - --advertise-url=https://$(POD_NAME).server.quirelog.svc:7400
            - --listen=0.0.0.0:7400
            - --stores=store-1.store.quirelog.svc:7500,store-2.store.quirelog.svc:7500,store-3.store.quirelog.svc:7500
            - --cache-dir=/var/cache/quirelog/cache
            - --tokens=/etc/quirelog/tokens/tokens.toml
            - --tls-ca=/etc/quirelog/tls/ca.crt
            - --tls-cert=/etc/quirelog/tls/node.crt
            - --tls-key=/etc/quirelog/tls/node.key
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          # QUIRELOG_BULK_BUCKET, QUIRELOG_BULK_REGION and, without a workload identity, the AWS_* credentials.
          envFrom:
            - secretRef: {name: bulk}
          ports:
            - {name: https, containerPort: 7400}
          resources:
            requests: {cpu: "2", memory: 4Gi}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 1
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            - {name: cache, mountPath: /var/cache/quirelog}
            - {name: temporary, mountPath: /tmp}
            - {name: tls, mountPath: /etc/quirelog/tls, readOnly: true}
            - {name: tokens, mountPath: /etc/quirelog/tokens, readOnly: true}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
      volumes:
        - {name: temporary, emptyDir: {}}
        - {name: tls, secret: {secretName: server-tls, defaultMode: 288}} # 0440
        - {name: tokens, secret: {secretName: tokens, defaultMode: 288}}
  # The page cache, and the receipts that reveal store disks restored to an older state. It must outlive the pod.
  volumeClaimTemplates:
    - metadata: {name: cache}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
