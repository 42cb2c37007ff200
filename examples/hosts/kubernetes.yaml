# Runs a scenario with one host in each pod of an indexed job, and the observer in a job of its own. It needs an
# image with frostline installed, and a volume claim `frostline-runs` for the observer.
#
#     frostline key survey.key
#     seq -f 'frostline-%g.frostline' 0 99 > hosts.txt
#     kubectl create secret generic frostline --from-file survey.key
#     kubectl create configmap frostline --from-file hosts.txt --from-file scenario.toml=scenarios/landslide.toml \
#         --from-literal start=$(($(date +%s) + 180))
#     kubectl apply -f examples/hosts/kubernetes.yaml
#
# Afterwards run `frostline merge` and `frostline check` in any pod that mounts the claim.
apiVersion: v1
kind: Service
metadata:
  name: frostline
spec:
  clusterIP: None # gives each pod its name
  publishNotReadyAddresses: true
  selector:
    job-name: frostline
---
apiVersion: batch/v1
kind: Job
metadata:
  name: frostline
spec:
  completionMode: Indexed
  completions: 100
  parallelism: 100
  backoffLimit: 1000 # a host that dies is part of the run
  template:
    spec:
      subdomain: frostline
      restartPolicy: OnFailure
      containers:
        - name: host
          image: frostline
          command: [frostline, host, /run/config/scenario.toml]
          args:
            - --hosts=/run/config/hosts.txt
            - --key=/run/key/survey.key
            - --start=$(START)
            - --hour-seconds=180
            - --out=/disk
          env:
            - name: START
              valueFrom:
                configMapKeyRef: { name: frostline, key: start }
          resources:
            requests: { cpu: "1", memory: 512Mi }
          volumeMounts:
            - { name: config, mountPath: /run/config }
            - { name: key, mountPath: /run/key }
            - { name: disk, mountPath: /disk }
      volumes:
        - { name: config, configMap: { name: frostline } }
        - { name: key, secret: { secretName: frostline } }
        - { name: disk, emptyDir: {} } # a container that restarts keeps its motes' flash; a new pod's is blank
---
apiVersion: batch/v1
kind: Job
metadata:
  name: frostline-observer
spec:
  backoffLimit: 1000 # it goes on from its log
  podReplacementPolicy: Failed # never two at once
  template:
    spec:
      restartPolicy: OnFailure
      containers:
        - name: observer
          image: frostline
          command: [frostline, observe, /run/config/scenario.toml]
          args:
            - --hosts=/run/config/hosts.txt
            - --key=/run/key/survey.key
            - --start=$(START)
            - --hour-seconds=180
            - --out=/runs/$(START)
          env:
            - name: START
              valueFrom:
                configMapKeyRef: { name: frostline, key: start }
          resources:
            requests: { cpu: "2", memory: 2Gi }
          volumeMounts:
            - { name: config, mountPath: /run/config }
            - { name: key, mountPath: /run/key }
            - { name: runs, mountPath: /runs }
      volumes:
        - { name: config, configMap: { name: frostline } }
        - { name: key, secret: { secretName: frostline } }
        - { name: runs, persistentVolumeClaim: { claimName: frostline-runs } }
