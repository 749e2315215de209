apiVersion: v1
kind: Service
metadata: {name: store, namespace: quirelog}
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: {app: store}
  ports:
    - {name: store, port: 7500}
    - {name: status, port: 7510}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: store, namespace: quirelog}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: store}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store, namespace: quirelog}
spec:
  serviceName: store
  replicas: 3
  ordinals: {start: 1}
  # No node is ready without a quorum. An update still replaces one pod at a time.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: store}}
  template:
    metadata: {labels: {app: store}}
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
              labelSelector: {matchLabels: {app: store}}
      terminationGracePeriodSeconds: 30
      containers:
        - name: store
          image: quirelog:0.5.0
          args:
            - store
            - --node-id=$(NODE_ID)
            - --advertise=store-$(NODE_ID).store.quirelog.svc:7500
            - --listen=0.0.0.0:7500
            - --http-listen=0.0.0.0:7510
            - --peers=store-1.store.quirelog.svc:7500,store-2.store.quirelog.svc:7500,store-3.store.quirelog.svc:7500
            - --data-dir=/var/lib/quirelog/store
            - --runtime-dir=/run/quirelog/witness
            - --tls-ca=/etc/quirelog/tls/ca.crt
            - --tls-cert=/etc/quirelog/tls/node.crt
            - --tls-key=/etc/quirelog/tls/node.key
          env:
            - name: NODE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          ports:
            - {name: store, containerPort: 7500}
            - {name: status, containerPort: 7510}
          resources:
            requests: {cpu: "2", memory: 4Gi}
          # A node reads its log before it answers, which can take minutes.
          startupProbe:
            httpGet: {path: /healthz, port: status, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 900
          readinessProbe:
            httpGet: {path: /readyz, port: status, scheme: HTTPS}
            periodSeconds: 1
          livenessProbe:
            httpGet: {path: /healthz, port: status, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            - {name: data, mountPath: /var/lib/quirelog}
            - {name: runtime, mountPath: /run/quirelog}
            - {name: tls, mountPath: /etc/quirelog/tls, readOnly: true}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
      volumes:
        # The witness survives a restart of the container, and no snapshot of a volume holds it.
        - {name: runtime, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
        - {name: tls, secret: {secretName: store-tls, defaultMode: 288}} # 0440
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 140Gi}}
