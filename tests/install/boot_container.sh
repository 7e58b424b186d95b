#!/usr/bin/env bash
# Usage: boot_container.sh BASE_ROOT DIRECTORY
# Becomes the systemd of a container whose changes to BASE_ROOT go to DIRECTORY/changes.
# The caller has created the PID, mount, network, UTS, IPC and cgroup namespaces.
set -euo pipefail
((BASHPID == 1))

cd "$2"
# Without "volatile", each unmount would sync the machine's whole file system.
rm -rf work
mkdir -p changes work root
mount -t overlay -o "volatile,lowerdir=$1,upperdir=changes,workdir=work" overlay root
cd root
mount -t proc proc proc
# The kernel's settings belong to the machine.
mount --bind -o ro proc/sys proc/sys
mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup
mount -t tmpfs -o mode=755 tmpfs dev
cp -a /dev/{null,zero,full,random,urandom,tty} dev
mkdir dev/pts
mount -t devpts -o newinstance,ptmxmode=666 devpts dev/pts
ln -s pts/ptmx dev/ptmx
pivot_root . mnt
umount --lazy /mnt
# LoadCredential needs shared mounts. They have no peers on the machine, because unshare made them private.
mount --make-rshared /
exec env -i container=other setpriv --bounding-set "$DROPPED_CAPABILITIES" /lib/systemd/systemd
