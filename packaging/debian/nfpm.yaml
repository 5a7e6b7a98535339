# Read by ../build.sh; paths are relative to its folder.
name: tidepool
version: ${VERSION}
arch: ${ARCH}
section: net
maintainer: Tidepool <maintainers@tidepool.example>
description: |
  statistics of a whole mesh network, from any of its routers
  Routers gossip their records and each serves counts, means and fractions
  with bounds, without a server.
depends: [init-system-helpers, passwd]
suggests: [iperf3, iputils-ping]
umask: 0o022
contents:
  - { src: "${BINARY}", dst: /usr/bin/tidepool, expand: true }
  - { src: tidepool-feed, dst: /usr/bin/tidepool-feed }
  - { src: "${NOTICES}", dst: /usr/share/doc/tidepool/copyright, expand: true, file_info: { mode: 0o644 } }
  - { src: debian/tidepool.service, dst: /lib/systemd/system/tidepool.service }
  - { src: debian/tidepool-feed.service, dst: /lib/systemd/system/tidepool-feed.service }
  - { src: debian/dynamic-user.conf, dst: /usr/share/tidepool/dynamic-user.conf }
  - { src: debian/follow-disk, dst: /usr/share/tidepool/follow-disk }
  - { src: debian/default, dst: /etc/default/tidepool, type: config }
  - { dst: /etc/tidepool, type: dir, file_info: { mode: 0o700 } }
scripts:
  preinstall: debian/preinst
  postinstall: debian/postinst
  preremove: debian/prerm
  postremove: debian/postrm
