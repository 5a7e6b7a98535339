# Alert rules for Prometheus. docs/monitoring.md explains them.
# Every number is already agreed by the whole mesh and carries its bounds, so
# most rules need no "for" clause to ride out noise.
groups:
  - name: tidepool
    rules:
      # The regions as the largest side of a cut sees them. A node that is alone knows nothing of them. A minority
      # speaks only if no node that was scraped in the last two minutes last answered for a majority, as after an outage of over half.
      # If sides tie for the largest, a region has what the side with the least of it counts.
      # Change "region" if your mesh file calls the field something else.
      - record: tidepool:region_nodes:served
        expr: |
          min by (mesh, category, bound) (
            tidepool_category_nodes{field="region"}
            unless on (job, instance) tidepool_alone == 1
            unless on (job, instance) tidepool_nodes{bound="high"} < on (mesh) group_left max by (mesh) (tidepool_nodes{bound="low"})
            unless on (job, instance) (
              tidepool_answer_minority == 1
              and on (mesh) (last_over_time(tidepool_answer_minority[6h]) == 0 and last_over_time(tidepool_converged[2m]))
            )
          )

      # An outage may cost a few answers, which with a long epoch is hours. Holding the
      # last figures through that gap sets them beside the next, whatever the epoch.
      - record: tidepool:region_nodes:latest
        expr: last_over_time(tidepool:region_nodes:served[6h])

      # Compares the most that the region can hold now with the least that it
      # held at its recent best, so the bounds alone never raise the alert.
      - alert: TidepoolRegionDrop
        expr: |
          (
              max by (mesh, category) (max_over_time(tidepool:region_nodes:latest{bound="low"}[30m]))
            - max by (mesh, category) (tidepool:region_nodes:latest{bound="high"})
          ) >= 3
          >= 0.25 * max by (mesh, category) (max_over_time(tidepool:region_nodes:latest{bound="low"}[30m]))
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.category }} has lost at least {{ $value }} routers"
          description: >-
            A quarter or more of the region's routers have left {{ $labels.mesh }} in the last 30 minutes.
            They are down, or cut off from the largest side that Prometheus scrapes.

      # A refusal leaves a gap in the series, which must not end the alert in the middle of a cut.
      # A node that has stopped answering scrapes, has no link or last counted only itself has an alert of its own.
      - alert: TidepoolPartition
        expr: |
          last_over_time(tidepool_answer_partition[1d]) == 1
          and on (job, instance, mesh) last_over_time(tidepool_converged[10m])
          unless on (job, instance, mesh) last_over_time(tidepool_alone[10m]) == 1
          unless on (job, instance, mesh) last_over_time(tidepool_links[10m]) == 0
          unless on (job, instance, mesh) last_over_time(tidepool_nodes{bound="high"}[1d]) < 2
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} sees only part of {{ $labels.mesh }}"
          description: >-
            Its figures cover only the routers that it can reach. If the missing ones
            are gone for good, run "tidepool accept-losses" on the larger side.

      # The means of the fields that have a better end, over the mesh and in each group, as "badness": negative where higher is better.
      # Its bound "low" is the best that any scraped node allows, and "high" the worst. A smaller side speaks only of itself.
      - record: tidepool:mean:served
        expr: |
          (tidepool_field_mean or tidepool_group_mean)
          and on (mesh, field) tidepool_field_better_info
          unless on (job, instance) (tidepool_alone == 1 or tidepool_answer_minority == 1)

      - record: tidepool:badness:served
        expr: |
          tidepool:mean:served and on (mesh, field) tidepool_field_better_info{better="lower"}
          or label_replace(-tidepool:mean:served{bound="high"}, "bound", "low", "", "")
          or label_replace(-tidepool:mean:served{bound="low"}, "bound", "high", "", "")

      - record: tidepool:badness:least
        expr: min by (mesh, field, by, category) (tidepool:badness:served{bound="low"})

      # What is usual stays so through a day of a bad spell, or the first steps of its rise would end it.
      # A new group, such as a firmware in its rollout, is held to the whole mesh's past until it has one of its own.
      # A Prometheus that has just started goes by the average so far.
      - record: tidepool:badness:usual
        expr: |
          (tidepool:badness:usual and tidepool:worsened:held unless tidepool:worsened:held offset 1d)
          or tidepool:badness:worst_of_day
          or (
            (0 * tidepool:badness:least unless tidepool:badness:least offset 1d)
            + on (mesh, field) group_left tidepool:badness:worst_of_day{by=""}
          )
          or avg_over_time(tidepool:badness:calm[10m])

      # How far the mean is beyond its usual worst, if that is by a third of the larger of the two, and for a fraction by a point.
      # It must also be by two standard errors, which one bad router never makes and about five do.
      - record: tidepool:worsened:served
        expr: |
          (tidepool:badness:least - tidepool:badness:usual)
          > abs(tidepool:badness:usual) / 3
          > abs(tidepool:badness:least) / 3
          > 2 * sqrt(min by (mesh, field, by, category) (
              (tidepool_field_variance{bound="value"} or tidepool_group_variance{bound="value"})
            / (tidepool_field_nodes{bound="value"} or tidepool_group_nodes{bound="value"})
            and tidepool:mean:served
          ))
          unless (
            tidepool:badness:least - tidepool:badness:usual < 0.01
            and on (mesh, field) tidepool_field_unit_info{unit="fraction"}
          )

      # A refusal or a lost scrape leaves it as it was, for five minutes.
      - record: tidepool:worsened:held
        expr: |
          tidepool:worsened:served
          or (
            tidepool:worsened:held
            and last_over_time(tidepool:worsened:served[5m])
            unless on (mesh, field, by, category) (tidepool:mean:served and (tidepool_field_variance or tidepool_group_variance))
          )

      # A bad spell is no part of what is usual.
      - record: tidepool:badness:calm
        expr: max by (mesh, field, by, category) (tidepool:badness:served{bound="high"}) unless tidepool:worsened:held

      - alert: TidepoolFigureWorse
        expr: tidepool:worsened:held
        labels:
          severity: warning
        annotations:
          summary: >-
            {{ $labels.field }} has worsened by {{ printf "%.3g" $value }}
            in {{ if $labels.by }}{{ $labels.by }} {{ $labels.category }}{{ else }}all of {{ $labels.mesh }}{{ end }}
          description: Its mean is well beyond its worst of the last day, and not because of one router.

      # A lost scrape ends all of a node's series at once, and shows nothing of the node. So each condition
      # below holds while this does, which outlasts the 5 minutes after which TidepoolNodeDown fires.
      - record: tidepool:scrape_lost
        expr: up == 0 and on (job, instance) last_over_time(tidepool_converged[10m])

      # A node that has started while cut off has not joined, so it has no answer to say that it is alone.
      - record: tidepool:alone:held
        expr: |
          tidepool_alone == 1
          or (tidepool_links == 0 and tidepool_joined == 0 and ignoring (kind) tidepool_problem{kind="no_peers"})
          or (tidepool:alone:held and on (job, instance) tidepool:scrape_lost)

      - alert: TidepoolNodeAlone
        expr: tidepool:alone:held
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} reaches no other router"
          description: Its figures are only its own. Check its link, its firewall and its contacts.

      # A healthy age stays under one epoch, and a joiner may need two.
      - record: tidepool:stale_seconds:held
        expr: |
          tidepool_answer_age_seconds > 3 * tidepool_epoch_seconds
          or (tidepool:stale_seconds:held and on (job, instance) tidepool:scrape_lost)

      - alert: TidepoolAnswerStale
        expr: tidepool:stale_seconds:held
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has had no full answer for {{ $value | humanizeDuration }}"
          description: '"tidepool stats" on that router gives the reason, and "tidepool status" its health.'

      # A node that does not answer the scrape cannot report its own staleness. Only the job's
      # name tells that a target which never answered, or is some other program, should be a node.
      - alert: TidepoolNodeDown
        expr: |
          (up{job=~".*tidepool.*"} unless on (job, instance) tidepool_converged)
          or (up == 0 and on (job, instance) last_over_time(tidepool_epoch_seconds[1d]))
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} gives no Tidepool metrics"
          description: The router, its node or the path from Prometheus is down, or the target's address is wrong.

      # The two kinds left out have rules of their own above.
      - record: tidepool:problem:held
        expr: |
          tidepool_problem{kind!~"partition|not_converged"} == 1
          or (tidepool:problem:held and on (job, instance) tidepool:scrape_lost)

      - alert: TidepoolNodeProblem
        expr: tidepool:problem:held
        for: 15m
        labels:
          severity: info
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}"
          description: '"tidepool status" on that router says what to do.'

  # A day of samples is much to read, and changes slowly.
  - name: tidepool-usual
    interval: 1m
    rules:
      # The last ten minutes are left out, or a figure that worsens over several scrapes would raise it.
      - record: tidepool:badness:worst_of_day
        expr: max_over_time(tidepool:badness:calm[1d] offset 10m)
