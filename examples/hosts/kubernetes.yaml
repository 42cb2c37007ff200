# Runs a scenario with one host in each pod of an indexed job. It needs an image with frostline installed, and
# a volume claim `frostline-runs` that all pods can write.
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
          command: [frostline, host, /run/terms/scenario.toml]
          args:
            - --hosts=/run/terms/hosts.txt
            - --key=/run/key/survey.key
            - --start=$(START)
            - --hour-seconds=180
            - --out=/runs/$(START)
            - --flash=/flash
          env:
            - name: START
              valueFrom:
                configMapKeyRef: { name: frostline, key: start }
          resources:
            requests: { cpu: "1", memory: 512Mi }
          volumeMounts:
            - { name: terms, mountPath: /run/terms }
            - { name: key, mountPath: /run/key }
            - { name: runs, mountPath: /runs }
            - { name: flash, mountPath: /flash }
      volumes:
        - { name: terms, configMap: { name: frostline } }
        - { name: key, secret: { secretName: frostline } }
        - { name: runs, persistentVolumeClaim: { claimName: frostline-runs } }
        - { name: flash, emptyDir: {} } # a container that restarts keeps its flash; a new pod's is blank
