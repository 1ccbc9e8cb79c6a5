# Nine nodes on three availability zones. Set the image and the three values of
# topology.kubernetes.io/zone; docs/kubernetes.md has the other steps.
apiVersion: v1
kind: List
items:
  - apiVersion: v1
    kind: Service
    metadata:
      name: cirruskv
    spec:
      clusterIP: None
      # Nodes and clients connect to each pod by name, ready or not.
      publishNotReadyAddresses: true
      selector: {app: cirruskv}
      ports:
        - {name: cirruskv, port: 4500}
        - {name: metrics, port: 14500}

  # The metrics have no authentication, and name tenants. Kubernetes always admits the probes of a
  # pod's own node.
  - apiVersion: networking.k8s.io/v1
    kind: NetworkPolicy
    metadata:
      name: cirruskv
    spec:
      podSelector:
        matchLabels: {app: cirruskv}
      policyTypes: [Ingress]
      ingress:
        - ports: [{port: 4500}]
        - ports: [{port: 14500}]
          from:
            - namespaceSelector:
                matchLabels: {kubernetes.io/metadata.name: monitoring}

  - apiVersion: policy/v1
    kind: PodDisruptionBudget
    metadata:
      name: cirruskv
    spec:
      maxUnavailable: 1
      selector:
        matchLabels: {app: cirruskv}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata:
      name: cirruskv-a
    spec:
      <<: &stateful_set
        serviceName: cirruskv
        replicas: 3
        podManagementPolicy: Parallel
        # A rolling update would stop a pod of each StatefulSet at once, and so a whole team.
        updateStrategy: {type: OnDelete}
        volumeClaimTemplates:
          - metadata: {name: data}
            spec:
              accessModes: [ReadWriteOnce]
              resources: {requests: {storage: 100Gi}}
      selector:
        matchLabels: {app: cirruskv, availability-zone: a}
      template:
        metadata:
          labels: {app: cirruskv, availability-zone: a}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: AVAILABILITY-ZONE-A}
          <<: &pod
            # Each machine is a zone, and nine coordinators need nine.
            affinity:
              podAntiAffinity:
                requiredDuringSchedulingIgnoredDuringExecution:
                  - topologyKey: kubernetes.io/hostname
                    labelSelector: {matchLabels: {app: cirruskv}}
            securityContext: {runAsNonRoot: true, fsGroup: 4500, fsGroupChangePolicy: OnRootMismatch}
            automountServiceAccountToken: false
            enableServiceLinks: false
            terminationGracePeriodSeconds: 15
            volumes:
              - name: secrets
                secret: {secretName: cirruskv}
            initContainers:
              # The node rewrites its cluster file when the coordinators change.
              - name: copy-cluster-file
                image: &image cirruskv:0.5.0
                command: [cp, --no-clobber, --no-preserve=mode, /etc/cirruskv/cirruskv.cluster, /var/lib/cirruskv/]
                volumeMounts: &mounts
                  - {name: data, mountPath: /var/lib/cirruskv}
                  - {name: secrets, mountPath: /etc/cirruskv, readOnly: true}
            containers:
              - name: cirruskv
                image: *image
                args:
                  - server
                  - --data-directory=/var/lib/cirruskv/node
                  - --listen=0.0.0.0:4500
                  - --public-address=$(POD_NAME).cirruskv.$(POD_NAMESPACE).svc:4500
                  - --metrics-listen=0.0.0.0:14500
                  - --zone=$(NODE_NAME)
                  - --availability-zone=$(AVAILABILITY_ZONE)
                  - --memory=4GiB
                env:
                  - {name: FDB_CLUSTER_FILE, value: /var/lib/cirruskv/cirruskv.cluster}
                  - {name: CIRRUSKV_CREDENTIAL, value: /etc/cirruskv/node.pem}
                  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
                  - {name: POD_NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
                  - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
                  - name: AVAILABILITY_ZONE
                    valueFrom: {fieldRef: {fieldPath: "metadata.labels['availability-zone']"}}
                ports:
                  - {name: cirruskv, containerPort: 4500}
                  - {name: metrics, containerPort: 14500}
                # No pod is ready while the cluster lacks a replica, so the budget permits no eviction.
                readinessProbe:
                  httpGet: {path: /safe-to-stop, port: metrics}
                  periodSeconds: 5
                  timeoutSeconds: 5
                  failureThreshold: 1
                resources:
                  requests: {cpu: "2", memory: 5Gi}
                  limits: {memory: 5Gi}
                volumeMounts: *mounts

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata:
      name: cirruskv-b
    spec:
      <<: *stateful_set
      selector:
        matchLabels: {app: cirruskv, availability-zone: b}
      template:
        metadata:
          labels: {app: cirruskv, availability-zone: b}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: AVAILABILITY-ZONE-B}
          <<: *pod

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata:
      name: cirruskv-c
    spec:
      <<: *stateful_set
      selector:
        matchLabels: {app: cirruskv, availability-zone: c}
      template:
        metadata:
          labels: {app: cirruskv, availability-zone: c}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: AVAILABILITY-ZONE-C}
          <<: *pod
