//! Commands that need no running cluster.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use nearfield_transport::security::CredentialsDirectory;
use tempfile::TempDir;

const CREDENTIALS_KEY: &str = "credentials = 'credentials'";

fn write_cluster_file(top_level_keys: &str, node_keys: &str) -> Result<TempDir> {
    let directory = TempDir::new()?;
    let node = "name = 'router'\nrole = 'zone-router'\nzone = 'quay'\nndn_address = '0.0.0.0:6363'\nhttp_address = '0.0.0.0:8363'";
    fs::write(
        directory.path().join("cluster.toml"),
        format!("{top_level_keys}\n[[node]]\n{node}\n{node_keys}"),
    )?;
    Ok(directory)
}

fn run_command(directory: &TempDir, arguments: &str) -> Result<()> {
    let output = Command::new(env!("CARGO_BIN_EXE_nearfield"))
        .args(arguments.split(' '))
        .arg("--config=cluster.toml")
        .current_dir(directory)
        .output()?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}

#[track_caller]
fn assert_command_fails(directory: &TempDir, arguments: &str, expected_message: &str) {
    let message = run_command(directory, arguments).unwrap_err().to_string();
    assert!(message.contains(expected_message), "{message}");
}

#[test]
fn a_node_refuses_to_start_with_an_unprotected_listener() -> Result<()> {
    for (top_level_keys, node_keys, expected_message) in [
        ("", "", "refuses to listen on 0.0.0.0:6363"),
        (
            "",
            "open_listeners = ['http']",
            "refuses to listen on 0.0.0.0:6363",
        ),
        (CREDENTIALS_KEY, "open_listeners = ['ndn']", "can open only"),
    ] {
        assert_command_fails(
            &write_cluster_file(top_level_keys, node_keys)?,
            "router --node=router",
            expected_message,
        );
    }
    Ok(())
}

#[test]
fn create_keeps_existing_keys_and_renew_replaces_only_node_certificates() -> Result<()> {
    let directory = write_cluster_file(CREDENTIALS_KEY, "")?;
    let path = directory.path().join("credentials");
    let read_files = || {
        [
            "authority.key",
            "token.key",
            "token.pub",
            "nodes/router.pem",
        ]
        .map(|name| fs::read_to_string(path.join(name)).unwrap())
    };
    run_command(&directory, "credentials create")?;
    let original = read_files();
    fs::remove_file(path.join("token.pub"))?;
    fs::remove_file(path.join("authority.pem"))?;
    run_command(&directory, "credentials create")?;
    assert_eq!(read_files(), original);

    run_command(&directory, "credentials create --renew")?;
    assert_eq!(read_files()[..3], original[..3]);
    assert_ne!(read_files()[3], original[3]);
    let expiry = CredentialsDirectory::new(path)
        .load_node_tls("router")?
        .certificate
        .expiry;
    assert_eq!(
        expiry
            .duration_since(SystemTime::now())?
            .as_secs()
            .div_ceil(86_400),
        730
    );
    Ok(())
}

#[test]
fn issue_writes_a_private_file_and_overwrites_none() -> Result<()> {
    let directory = write_cluster_file(CREDENTIALS_KEY, "")?;
    let get_path = |name| directory.path().join(name);
    let issue = "credentials issue --names-file=names.txt --prefix=/port --output=tokens.csv";
    run_command(&directory, "credentials create")?;
    for names in ["crane-1\ncrane 2", "crane-1\ncrane-1"] {
        fs::write(get_path("names.txt"), names)?;
        assert_command_fails(&directory, issue, "names.txt:2");
    }
    fs::write(
        get_path("names.txt"),
        "\u{feff}crane-1\r\n\r\n# spare\r\n crane-2 ",
    )?;
    run_command(&directory, issue)?;
    assert_command_fails(&directory, issue, "exists");

    assert_eq!(
        fs::metadata(get_path("tokens.csv"))?.permissions().mode() & 0o777,
        0o600
    );
    let verifier = CredentialsDirectory::new(get_path("credentials")).load_token_verifier()?;
    let text = fs::read_to_string(get_path("tokens.csv"))?;
    let tokens = text.lines().map(|line| line.split_once(',').unwrap().1);
    let names = Vec::from_iter(tokens.map(|token| verifier.verify_token(token).unwrap().name));
    assert_eq!(names, ["crane-1", "crane-2"]);
    Ok(())
}

#[test]
fn a_file_of_tokens_loses_no_name() -> Result<()> {
    let directory = write_cluster_file(CREDENTIALS_KEY, "")?;
    let get_path = |name| directory.path().join(name);
    run_command(&directory, "credentials create")?;
    run_command(
        &directory,
        "credentials issue a b c --monitor --output=old.csv",
    )?;
    let lines = fs::read_to_string(get_path("old.csv"))?;
    let issue = "credentials issue --names-file=names.csv --monitor --output=new.csv";

    fs::write(get_path("names.csv"), lines.replacen('\n', "", 1))?;
    assert_command_fails(&directory, issue, "names.csv:1");
    fs::write(get_path("names.csv"), lines.replace('\n', "\r"))?;
    run_command(&directory, issue)?;
    assert_eq!(fs::read_to_string(get_path("new.csv"))?.lines().count(), 3);
    Ok(())
}

#[test]
fn renewal_refuses_to_date_a_certificate_beyond_its_backdating() -> Result<()> {
    let directory = write_cluster_file(CREDENTIALS_KEY, "")?;
    run_command(&directory, "credentials create")?;
    let path = directory.path().join("credentials/authority.pem");
    // A revocation by a clock that was a year ahead has the same effect as such a renewal.
    let future_time = SystemTime::UNIX_EPOCH.elapsed()? + Duration::from_hours(365 * 24);
    let line = format!("Revoked node: router {}\n", future_time.as_micros());
    fs::write(&path, fs::read_to_string(&path)? + &line)?;
    let error = run_command(&directory, "credentials create --renew").unwrap_err();
    assert!(
        error.to_string().contains("would not be valid yet"),
        "{error}"
    );
    Ok(())
}
