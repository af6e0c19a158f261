# The failing disks of lab.sh, which reads this file. With DEVICES=1, `blackbox device` serves each replica's image.

has_device() { [ -d "$home/device-$1" ]; }

# drive MACHINE COMMAND...: gives a command to a machine's disk, if `blackbox device` serves it.
drive() { ! has_device "$1" || echo "${*:2}" >>"$home/device-$1/control"; }

serve_device() {
    mkdir "$home/device-$1"
    # It is no job of the shell's, because it must outlive the file system that is on it.
    "${promptly[@]}" "$BLACKBOX" device --image "$home/image-$1" --mount "$home/device-$1" &
    devices+=($!) && disown
    for _ in {1..300}; do [ -e "$home/device-$1/image" ] && return || sleep 0.1; done
    false
}

stop_devices() { [ -z "${devices:-}" ] || { kill "${devices[@]}" && sleep 1 && umount --lazy "$home"/device-?; }; }

is_writable() { dd if=/dev/zero of="$home/disk-$1/writable" bs=512 count=1 conv=fsync status=none 2>/dev/null; }

# spoil MACHINE SECONDS SETTING: fails a share of a disk's reads, writes or flushes. If ext4 then stays read-only, the
# machine is restarted, as its operator would have to do.
spoil() {
    drive "$1" "$3" "$(shuf -n 1 -e 0.01 0.05 0.3 1)" && sleep "$2" && drive "$1" heal || return
    is_writable "$1" || { echo "disk $1 is read-only" && cut_power "$1" && act "$1" start; }
}

# Gives a disk slow flushes and little bandwidth. Its replica still counts among the four that must serve.
drag() {
    tell "$1" slowed && drive "$1" flush-ms "$(shuf -n 1 -e 5 20 50)" && drive "$1" mib-per-second "$(shuf -n 1 -e 20 50 125)" &&
        sleep "$2" && drive "$1" heal && tell "$1" eased
}

# fail_disks read-errors|write-errors|flush-errors|drag MACHINES SECONDS
fail_disks() {
    has_device 0 || { echo "error: the fault $1 needs DEVICES=1" && return 1; }
    if [ "$1" = drag ]; then each "$2" drag $(($3 * 3)); else each "$2" spoil "$3" "$1"; fi
}
