//! Expected failures. Each test asserts the behaviour that an open bug breaks.

use super::*;

/// A `systemctl` that keeps the enabled and the active units as files in `$UNITS`.
const STUBS: &str = r#"
    id() { :; }; sysctl() { :; }; sleep() { :; }
    systemctl() {
        for unit; do
            case $unit in nearfield-*) ;; *) continue;; esac
            case " $* " in *' is-enabled '*) [ -e "$UNITS/enabled-$unit" ]; return;; esac
            case " $* " in *' enable '*) touch "$UNITS/enabled-$unit";; esac
            case " $* " in *' --now '* | *' start '*) touch "$UNITS/active-$unit";; esac
        done
    }
"#;

/// Returns whether a second run of `install.sh` starts a unit that has exited after `node drain`.
fn is_drained_node_started() -> Result<bool> {
    let (directory, root) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let hosts = "a a controller zone-router edge compute*2\n";
    fs::write(directory.path().join("hosts"), hosts)?;
    run_command(directory.path(), &["init", "hosts"])?;
    let bundle = directory.path().join("nearfield-cluster/hosts/a");
    fs::write(bundle.join("nearfield"), "")?;
    let script_path = bundle.join("install.sh");
    let mut script = (fs::read_to_string(&script_path)?)
        .replace(" -o nearfield", "")
        .replace(" -g nearfield", "");
    for path in ["/etc/", "/usr/local/bin/", "/var/lib/"] {
        script = script.replace(path, &format!("{}{path}", root.path().display()));
    }
    for path in ["etc/systemd/system", "usr/local/bin"] {
        fs::create_dir_all(root.path().join(path))?;
    }
    fs::write(&script_path, [STUBS, &script].concat())?;
    let run_script = || {
        let mut command = Command::new("sh");
        ensure!(
            (command
                .arg(&script_path)
                .env("UNITS", root.path())
                .status()?)
            .success()
        );
        Ok(())
    };
    run_script()?;
    let marker = root.path().join("active-nearfield-compute-0.service");
    fs::remove_file(&marker)?;
    run_script()?;
    Ok(marker.exists())
}

/// `install.sh` runs `systemctl enable --now` on every unit, also on those that are already enabled.
#[test]
#[should_panic(expected = "the drained node has started")]
fn the_install_script_leaves_a_drained_node_stopped() {
    let is_started = is_drained_node_started().unwrap();
    assert!(!is_started, "the drained node has started");
}
