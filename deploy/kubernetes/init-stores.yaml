# Formats the volumes of a new cluster, once. Delete it when its pods are ready; the volumes stay for stores.yaml.
# It is separate because a pod whose volume was replaced must start empty and copy its replicas.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store, namespace: quirelog}
spec:
  serviceName: store
  replicas: 3
  ordinals: {start: 1}
  # The pods are independent.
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
      terminationGracePeriodSeconds: 1
      initContainers:
        - name: init-store
          image: quirelog:0.5.0
          args:
            - init-store
            - --data-dir=/var/lib/quirelog/store
            - --node-id=$(NODE_ID)
            - --members=1=store-1.store.quirelog.svc:7500,2=store-2.store.quirelog.svc:7500,3=store-3.store.quirelog.svc:7500
            - --hot-budget=64GiB
          env:
            - name: NODE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/quirelog}
            - {name: temporary, mountPath: /tmp}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
      containers:
        - name: formatted
          image: quirelog:0.5.0
          command: [sleep, infinity]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
      volumes:
        - {name: temporary, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 140Gi}}
