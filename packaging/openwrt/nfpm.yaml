# Read by ../build.sh; paths are relative to its folder.
name: tidepool
version: ${VERSION}
arch: ${ARCH}
section: net
maintainer: Tidepool <maintainers@tidepool.example>
description: Statistics of a whole mesh network, from any of its routers
umask: 0o022
contents:
  - { src: "${BINARY}", dst: /usr/bin/tidepool, expand: true }
  - { src: tidepool-feed, dst: /usr/bin/tidepool-feed }
  - { src: "${NOTICES}", dst: /usr/share/licenses/tidepool/NOTICES, expand: true, file_info: { mode: 0o644 } }
  - { src: openwrt/init, dst: /etc/init.d/tidepool }
  - { src: openwrt/config, dst: /etc/config/tidepool, type: config }
  - { src: openwrt/acl.json, dst: /usr/share/acl.d/tidepool.json }
  - { src: sources/*.toml, dst: /usr/share/tidepool/sources/ }
  - { src: openwrt/keep, dst: /lib/upgrade/keep.d/tidepool }
  - { dst: /etc/tidepool, type: dir, file_info: { mode: 0o700 } }
scripts:
  preinstall: openwrt/preinst
  postinstall: openwrt/postinst
  preremove: openwrt/prerm
apk:
  scripts:
    postupgrade: openwrt/postinst
