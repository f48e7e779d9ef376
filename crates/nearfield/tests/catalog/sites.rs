//! The operator's commands in a cluster of two sites. Edge router `i` is in site `i`.

use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use anyhow::{Result, ensure};
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{
    LocalCluster, send_get, send_post, wait_for_value, wait_until,
};
use serde_json::Value;

use crate::support::{FUNCTION, Project, TIMEOUT, WORKER_KEYS, assert_fails_with};

const PARAMS: &str = r#"{"n": 1}"#;
const SITE_SCOPE: &str = "scope = 'site'";
const SILENT_SITE_ERROR: &str = "site site-0 does not answer, and may have other code as version 1";

/// Answers with the first line of `model.txt`, the node's name and a number that no other run has.
/// It is not ready while the file `BLOCKER_PATH` exists.
const WORKER_SCRIPT: &str = r#"
    while [ -e "$BLOCKER_PATH" ]; do sleep 0.1; done
    echo '{"type":"ready","protocol":1}' >&0
    while read -r request; do
        id=$((id + 1))
        case $request in *fail*)
            printf '{"type":"error","id":%d,"message":"failed"}\n' $id >&0
            continue
        esac
        answer="$(cat model.txt) $NEARFIELD_NODE $(date +%s%N)"
        printf '{"type":"result","id":%d,"length":%d}\n%s' $id ${#answer} "$answer" >&0
    done
"#;

const TOPOLOGY: [&str; 4] = [
    "--sites=2",
    "--zones=1",
    "--zone-routers=1",
    "--compute-nodes=3",
];

fn start_sites(arguments: &[&str]) -> Result<LocalCluster> {
    LocalCluster::start(
        env!("CARGO_BIN_EXE_nearfield"),
        &[&TOPOLOGY, arguments].concat(),
    )
}

/// Deploys `version` with `keys`. Its results start with the version.
fn deploy_version(
    cluster: &LocalCluster,
    version: &str,
    keys: &str,
    options: &[&str],
) -> Result<String> {
    let keys = format!("version = '{version}'\n{keys}");
    deploy_model(cluster, version, &keys, options)
}

/// Deploys a version whose results start with `model`. It is derived unless `keys` has `version`.
fn deploy_model(
    cluster: &LocalCluster,
    model: &str,
    keys: &str,
    options: &[&str],
) -> Result<String> {
    let project = Project::new(&format!("{WORKER_KEYS}{keys}\n"))?;
    project.write_file("worker.sh", WORKER_SCRIPT)?;
    project.write_file("model.txt", model)?;
    let path = project.get_path("functions.toml");
    cluster.run_command(&[&["function", "deploy", &*path.to_string_lossy()], options].concat())
}

/// Deploys version 1 in `site-0`, and while its workers start, other code as version 1 in `site-1`.
/// Returns the outcome of each deployment.
fn deploy_concurrently(
    cluster: &LocalCluster,
    first_keys: &str,
    second_keys: &str,
) -> Result<[Result<String>; 2]> {
    let blocker = tempfile::NamedTempFile::new()?;
    let blocker_path = blocker.path().display();
    let keys = format!("{first_keys}\nenvironment = {{ BLOCKER_PATH = '{blocker_path}' }}");
    std::thread::scope(|scope| {
        let first = scope.spawn(|| deploy_version(cluster, "1", &keys, &["--site=site-0"]));
        wait_until("site-0 has staged the version", TIMEOUT, || {
            let list = cluster.run_command(&["function", "list", "--site=site-0"])?;
            Ok(list.contains(FUNCTION) && list.contains("deploying"))
        })?;
        let second = deploy_version(cluster, "1", second_keys, &["--site=site-1"]);
        blocker.close()?;
        Ok([first.join().unwrap(), second])
    })
}

/// Returns the result that each site's devices get.
fn call_in_sites(cluster: &LocalCluster) -> Result<[String; 2]> {
    let call = |edge| {
        wait_for_value("a call succeeds", TIMEOUT, || {
            let reply = cluster.call(edge, FUNCTION, PARAMS)?;
            ensure!(reply.status == 200, "{}", reply.get_text());
            Ok(Some(reply.get_text()))
        })
    };
    Ok([call("edge-0")?, call("edge-1")?])
}

/// Returns the version that each site's devices get, and the site that has computed it.
fn describe_results(cluster: &LocalCluster) -> Result<String> {
    let mut descriptions = Vec::new();
    for result in call_in_sites(cluster)? {
        let words = Vec::from_iter(result.split(' '));
        descriptions.push(format!(
            "{} in {}",
            words[0],
            cluster.get_node(words[1])?.site
        ));
    }
    Ok(descriptions.join(", "))
}

fn apply_to_site(cluster: &LocalCluster, action: FaultAction, site: &str) -> Result<()> {
    for node in cluster.load_config()?.select_site(site).nodes {
        cluster.apply_fault(action, &node.name)?;
    }
    if action == FaultAction::Restart {
        wait_until("the site is ready", TIMEOUT, || {
            (cluster.run_command(&["status", "--site", site, "--wait=30s"])).map(|_| true)
        })?;
    }
    Ok(())
}

#[test]
fn a_site_scoped_function_is_deployed_activated_and_retired_in_every_site() -> Result<()> {
    let cluster = start_sites(&[])?;
    let output = deploy_version(&cluster, "1", SITE_SCOPE, &[])?;
    assert!(
        output.contains(&format!("site site-1: version 1 of {FUNCTION} is active")),
        "{output}"
    );
    assert_eq!(describe_results(&cluster)?, "1 in site-0, 1 in site-1");

    deploy_version(&cluster, "2", SITE_SCOPE, &[])?;
    cluster.run_command(&["function", "activate", FUNCTION, "2", "--site=site-1"])?;
    assert_eq!(describe_results(&cluster)?, "1 in site-0, 2 in site-1");
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    assert_eq!(describe_results(&cluster)?, "2 in site-0, 2 in site-1");

    cluster.run_command(&["function", "retire", FUNCTION, "1"])?;
    let list: Value = serde_json::from_str(&cluster.run_command(&["function", "list", "--json"])?)?;
    for site in ["site-0", "site-1"] {
        let rows = list["sites"][site].as_array().unwrap().iter();
        let states = rows
            .filter(|row| row["function"] == FUNCTION)
            .map(|row| &row["state"]);
        assert_eq!(Vec::from_iter(states), ["retired", "active"]);
    }
    assert_fails_with(
        cluster.run_command(&["function", "retire", FUNCTION, "3"]),
        "has no version",
    );
    assert_fails_with(
        cluster.run_command(&["status", "--site=east"]),
        "its sites are site-0, site-1",
    );
    Ok(())
}

#[test]
fn a_command_names_the_site_that_it_missed_and_its_repetition_completes_it() -> Result<()> {
    let cluster = start_sites(&[])?;
    deploy_version(&cluster, "1", SITE_SCOPE, &[])?;
    let before = call_in_sites(&cluster)?;
    apply_to_site(&cluster, FaultAction::Kill, "site-0")?;

    let backup_path = cluster.get_directory().join("backup");
    let delete = ["delete", FUNCTION, "--function-version=1", "--yes"];
    let commands: [&(dyn Fn() -> Result<String> + Sync); 4] = [
        &|| deploy_model(&cluster, "2", SITE_SCOPE, &["--activate"]),
        &|| cluster.run_command(&delete),
        &|| cluster.run_command(&["status"]),
        &|| cluster.run_command(&["backup", &backup_path.to_string_lossy()]),
    ];
    std::thread::scope(|scope| {
        for thread in commands.map(|command| scope.spawn(command)) {
            assert_fails_with(thread.join().unwrap(), "missed these sites: site-0;");
        }
    });
    assert!(!backup_path.exists());
    assert!(
        cluster
            .call("edge-1", FUNCTION, PARAMS)?
            .get_text()
            .starts_with("2 ")
    );

    apply_to_site(&cluster, FaultAction::Restart, "site-0")?;
    assert_eq!(call_in_sites(&cluster)?[0], before[0]);
    for command in commands {
        command()?;
    }
    assert_eq!(describe_results(&cluster)?, "2 in site-0, 2 in site-1");
    cluster.run_command(&["function", "activate", FUNCTION, "1"])?;
    let after = call_in_sites(&cluster)?;
    assert!(
        after
            .iter()
            .all(|result| result.starts_with("1 ") && !before.contains(result))
    );
    Ok(())
}

#[test]
fn a_deployment_that_misses_a_site_gives_no_version_other_code() -> Result<()> {
    let cluster = start_sites(&[])?;
    let other_keys = format!("{SITE_SCOPE}\nenvironment = {{ MODE = 'other' }}");
    deploy_version(&cluster, "1", SITE_SCOPE, &["--site=site-0"])?;
    for options in [&[][..], &["--site=site-1"]] {
        assert_fails_with(
            deploy_version(&cluster, "1", &other_keys, options),
            "site site-0: ",
        );
    }
    apply_to_site(&cluster, FaultAction::Kill, "site-0")?;
    std::thread::scope(|scope| {
        let threads = [&[][..], &["--site=site-1"]]
            .map(|options| scope.spawn(|| deploy_version(&cluster, "1", &other_keys, options)));
        for thread in threads {
            assert_fails_with(thread.join().unwrap(), SILENT_SITE_ERROR);
        }
    });
    let list = cluster.run_command(&["function", "list", "--site=site-1"])?;
    assert!(!list.contains(FUNCTION), "{list}");

    // A version that an answering site has pinned needs no other site.
    apply_to_site(&cluster, FaultAction::Restart, "site-0")?;
    deploy_version(&cluster, "1", SITE_SCOPE, &[])?;
    apply_to_site(&cluster, FaultAction::Kill, "site-0")?;
    deploy_version(&cluster, "1", SITE_SCOPE, &["--site=site-1"])?;
    Ok(())
}

#[test]
fn a_new_home_gives_no_version_of_the_previous_home_other_code() -> Result<()> {
    let cluster = start_sites(&[])?;
    deploy_version(&cluster, "1", "", &[])?;
    cluster.run_command(&["function", "retire", FUNCTION, "1", "--force"])?;
    deploy_version(&cluster, "2", "home = 'site-1'", &[])?;
    apply_to_site(&cluster, FaultAction::Kill, "site-0")?;
    let deployment = deploy_version(&cluster, "1", "home = 'site-1'", &[]);
    assert_fails_with(deployment, SILENT_SITE_ERROR);
    Ok(())
}

#[test]
fn concurrent_deployments_give_no_version_other_code() -> Result<()> {
    for (first_keys, second_keys) in [(SITE_SCOPE, SITE_SCOPE), ("", "home = 'site-1'")] {
        let cluster = start_sites(&[])?;
        let [first, second] = deploy_concurrently(&cluster, first_keys, second_keys)?;
        first?;
        assert_fails_with(second, "another command has given version 1");
        let list = cluster.run_command(&["function", "list", "--site=site-1"])?;
        assert!(!list.contains(FUNCTION), "{list}");
    }
    Ok(())
}

/// Deploys `site` as the code of version 1, with a cluster file that lacks the other site. So, as with
/// release 0.7.0, no reservation reaches that one.
fn deploy_without_other_site(cluster: &LocalCluster, site: &str) -> Result<()> {
    let text = std::fs::read_to_string(cluster.get_directory().join("cluster.toml"))?;
    let mut config: toml::Table = text.parse()?;
    (config["node"].as_array_mut().unwrap()).retain(|node| node["site"].as_str() == Some(site));
    let config_path = cluster.get_directory().join(format!("{site}.toml"));
    std::fs::write(&config_path, toml::to_string(&config)?)?;
    let project = Project::new(&format!("{WORKER_KEYS}version = '1'\n{SITE_SCOPE}\n"))?;
    project.write_file("worker.sh", WORKER_SCRIPT)?;
    project.write_file("model.txt", site)?;
    let output = std::process::Command::new(env!("CARGO_BIN_EXE_nearfield"))
        .args(["function", "deploy"])
        .arg(project.get_path("functions.toml"))
        .arg("--config")
        .arg(config_path)
        .output()?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}

#[test]
fn activation_fails_if_the_sites_have_different_code_as_its_version() -> Result<()> {
    let cluster = start_sites(&[])?;
    deploy_without_other_site(&cluster, "site-0")?;
    deploy_without_other_site(&cluster, "site-1")?;
    let activation = cluster.run_command(&["function", "activate", FUNCTION, "1"]);
    assert_fails_with(activation, "different code as version 1");
    Ok(())
}

/// Returns a socket pair, whose second socket blocks every write until the first one is read.
fn create_full_socket_pair() -> Result<(UnixStream, UnixStream)> {
    let (reader, mut writer) = UnixStream::pair()?;
    writer.set_nonblocking(true)?;
    while writer.write(&[b' '; 4096]).is_ok() {}
    writer.set_nonblocking(false)?;
    Ok((reader, writer))
}

#[test]
fn a_slow_deployment_in_the_home_gives_no_site_scoped_version_other_code() -> Result<()> {
    let cluster = start_sites(&[])?;
    let home = "home = 'site-1'";
    deploy_version(&cluster, "0", home, &[])?;
    // The function has no site-scoped version when the first command starts, and has two for the second.
    for (version, site_versions) in [("2", &["1", "2"][..]), ("3", &["3"])] {
        let project = Project::new(&format!("{WORKER_KEYS}version = '{version}'\n{home}\n"))?;
        project.write_file("worker.sh", WORKER_SCRIPT)?;
        project.write_file("model.txt", "other")?;
        let path = project.get_path("functions.toml");
        // The command reads the maps, and then blocks when it reports its upload on stderr.
        let (mut reader, writer) = create_full_socket_pair()?;
        let mut child = (cluster.build_command(&["function", "deploy", &*path.to_string_lossy()]))
            .stderr(OwnedFd::from(writer))
            .spawn()?;
        let options = ["--activate", "--site=site-0"];
        let site_outcome = (site_versions.iter()).try_for_each(|version| {
            deploy_version(&cluster, version, SITE_SCOPE, &options).map(drop)
        });
        let mut stderr = String::new();
        reader.read_to_string(&mut stderr)?;
        let (status, stderr) = (child.wait()?, stderr.trim_start());
        site_outcome?;
        assert!(!status.success(), "both commands have succeeded: {stderr}");

        let list = cluster.run_command(&["function", "list", "--json"])?;
        let list: Value = serde_json::from_str(&list)?;
        let [first_digest, home_digest] = ["site-0", "site-1"].map(|site| {
            let mut rows = list["sites"][site].as_array().unwrap().iter();
            rows.find(|row| row["function"] == FUNCTION && row["version"] == version)
                .map(|row| &row["digest"])
        });
        assert!(first_digest.is_some(), "{list}");
        assert_eq!(first_digest, home_digest, "{stderr}");
    }
    Ok(())
}

#[test]
fn a_deployment_in_the_home_is_refused_while_another_site_stages_its_version() -> Result<()> {
    let cluster = start_sites(&[])?;
    let home = "home = 'site-1'";
    deploy_model(&cluster, "0", home, &[])?;
    let blocker = tempfile::NamedTempFile::new()?;
    let blocker_path = blocker.path().display();
    let keys = format!("{SITE_SCOPE}\nenvironment = {{ BLOCKER_PATH = '{blocker_path}' }}");
    std::thread::scope(|scope| {
        let options = &["--activate", "--site=site-0"];
        let first = scope.spawn(|| deploy_version(&cluster, "1", &keys, options));
        wait_until("site-0 has staged the version", TIMEOUT, || {
            let list = cluster.run_command(&["function", "list", "--site=site-0"])?;
            Ok(list.contains(FUNCTION))
        })?;
        let second = deploy_version(&cluster, "1", home, &[]);
        blocker.close()?;
        assert_fails_with(second, "another command has given version 1");
        first.join().unwrap().map(drop)
    })
}

#[test]
fn a_deployment_in_an_existing_home_is_ordered_with_site_scoped_ones() -> Result<()> {
    let cluster = start_sites(&[])?;
    deploy_version(&cluster, "home", "home = 'site-1'", &[])?;
    deploy_version(&cluster, "trial", SITE_SCOPE, &["--activate"])?;
    let [first, second] = deploy_concurrently(&cluster, SITE_SCOPE, "home = 'site-1'")?;
    first?;
    assert_fails_with(second, "another command has given version 1");
    Ok(())
}

#[test]
fn a_trial_in_one_site_reserves_its_version_only_if_its_workers_start() -> Result<()> {
    let cluster = start_sites(&[])?;
    let project = Project::new(&format!("{WORKER_KEYS}version = '1'\n{SITE_SCOPE}\n"))?;
    project.write_file("worker.sh", "exit 1")?;
    let path = project.get_path("functions.toml");
    let arguments = [
        "function",
        "deploy",
        &*path.to_string_lossy(),
        "--site=site-1",
    ];
    assert_fails_with(
        cluster.run_command(&arguments),
        "missed these sites: site-1",
    );

    deploy_version(&cluster, "1", SITE_SCOPE, &["--site=site-1"])?;
    let list = cluster.run_command(&["function", "list", "--site=site-0"])?;
    let row = list.lines().find(|line| line.contains(FUNCTION));
    assert!(row.is_some_and(|row| row.contains("retired")), "{list}");
    deploy_version(&cluster, "1", SITE_SCOPE, &[])?;
    assert_eq!(describe_results(&cluster)?, "1 in site-0, 1 in site-1");
    Ok(())
}

#[test]
fn a_return_to_the_home_names_a_site_that_may_keep_its_own_version() -> Result<()> {
    let cluster = start_sites(&[])?;
    let home = "home = 'site-1'";
    deploy_version(&cluster, "1", home, &[])?;
    deploy_model(&cluster, "2", SITE_SCOPE, &["--activate", "--site=site-0"])?;
    assert_eq!(describe_results(&cluster)?, "2 in site-0, 1 in site-1");
    let rollback = || cluster.run_command(&["function", "activate", FUNCTION, "1"]);
    assert_fails_with(rollback(), "--force --site site-0");

    apply_to_site(&cluster, FaultAction::Kill, "site-0")?;
    assert_fails_with(rollback(), "missed these sites: site-0;");
    Ok(())
}

#[test]
fn a_deployment_in_a_new_home_names_a_silent_site_with_its_own_version() -> Result<()> {
    let cluster = start_sites(&[])?;
    let home = "home = 'site-1'";
    deploy_version(&cluster, "1", SITE_SCOPE, &["--site=site-0"])?;
    deploy_version(&cluster, "2", home, &[])?;
    apply_to_site(&cluster, FaultAction::Kill, "site-0")?;
    let deployment = deploy_model(&cluster, "3", home, &["--activate"]);
    assert_fails_with(deployment, "missed these sites: site-0;");
    Ok(())
}

#[test]
fn a_site_takes_no_function_over_from_a_silent_home() -> Result<()> {
    let cluster = start_sites(&[])?;
    deploy_version(&cluster, "1", "", &[])?;
    apply_to_site(&cluster, FaultAction::Kill, "site-0")?;
    let deployment = deploy_model(&cluster, "2", SITE_SCOPE, &[]);
    assert_fails_with(deployment, "site site-0 may be the home");
    let list = cluster.run_command(&["function", "list", "--site=site-1"])?;
    assert!(!list.contains(FUNCTION), "{list}");
    Ok(())
}

#[test]
fn a_repeated_retirement_covers_the_site_that_it_has_missed() -> Result<()> {
    let cluster = start_sites(&[])?;
    deploy_version(&cluster, "1", SITE_SCOPE, &[])?;
    let retire = ["function", "retire", FUNCTION, "1", "--force"];
    cluster.run_command(&[&retire[..], &["--site=site-0"]].concat())?;
    let output = cluster.run_command(&retire)?;
    assert_eq!(output.matches("is retired").count(), 2, "{output}");
    deploy_version(&cluster, "1", SITE_SCOPE, &[])?;
    assert_eq!(describe_results(&cluster)?, "1 in site-0, 1 in site-1");
    Ok(())
}

#[test]
fn a_callee_stays_in_every_site_of_its_caller() -> Result<()> {
    let cluster = start_sites(&[])?;
    deploy_version(&cluster, "1", SITE_SCOPE, &[])?;
    let caller = Project::new("")?;
    let table = format!("[[function]]\nname = '/test/caller'\ncalls = ['{FUNCTION}']\n");
    caller.write_file("functions.toml", table + WORKER_KEYS + SITE_SCOPE)?;
    caller.deploy(&cluster)?;
    let deployment = deploy_version(&cluster, "2", "", &["--activate"]);
    assert_fails_with(deployment, "would not run in its site site-1");
    Ok(())
}

/// Starts the stopped `cluster` with `site-1` renamed to `terminal`.
fn resume_with_new_name(cluster: &mut LocalCluster) -> Result<()> {
    let path = cluster.get_directory().join("cluster.toml");
    let text = std::fs::read_to_string(&path)?;
    std::fs::write(&path, text.replace("\"site-1\"", "\"terminal\""))?;
    cluster.resume(&[])
}

#[test]
fn a_renamed_site_runs_its_accepted_jobs_and_keeps_the_versions_of_its_home() -> Result<()> {
    let mut cluster = start_sites(&[])?;
    deploy_version(&cluster, "1", "home = 'site-1'", &[])?;
    let before = call_in_sites(&cluster)?;
    let blocker = tempfile::NamedTempFile::new()?;
    let project = Project::new("")?;
    let wait = format!(
        "while [ -e {} ]; do sleep 0.1; done; id=",
        blocker.path().display()
    );
    project.write_file("worker.sh", WORKER_SCRIPT.replace("id=", &wait))?;
    let table = "[[function]]\nname = '/test/job'\nversion = '1'\nclass = 'long'\n";
    project.write_file("functions.toml", [table, WORKER_KEYS, SITE_SCOPE].concat())?;
    project.deploy(&cluster)?;
    let send_request = |cluster: &LocalCluster, path: &str, id: usize| {
        let params = format!(r#"{{"id": {id}}}"#);
        send_post(
            &cluster.get_node("edge-1")?.http_address,
            path,
            params.as_bytes(),
        )
    };
    for id in 0..4 {
        wait_until("the job is accepted", TIMEOUT, || {
            Ok(send_request(&cluster, "/v1/submit/test/job", id)?.status == 202)
        })?;
    }

    cluster.stop()?;
    blocker.close()?;
    resume_with_new_name(&mut cluster)?;
    for id in 0..4 {
        wait_until("the job has a result", TIMEOUT, || {
            let path = "/v1/lookup/test/job?version=1,site@site-1";
            Ok(send_request(&cluster, path, id)?.status == 200)
        })?;
    }
    deploy_version(&cluster, "1", "home = 'terminal'\nretention = '1000d'", &[])?;
    assert_eq!(call_in_sites(&cluster)?, before);
    Ok(())
}

#[test]
fn inspect_prints_the_content_of_one_site_only() -> Result<()> {
    let cluster = start_sites(&[])?;
    let inspect = |options: &[&str]| {
        let arguments = ["inspect", FUNCTION, "--params", PARAMS, "--content"];
        cluster.run_command(&[&arguments, options].concat())
    };
    let call = |edge| anyhow::Ok(cluster.call(edge, FUNCTION, PARAMS)?.get_text());
    deploy_version(&cluster, "1", "home = 'site-1'", &["--activate"])?;
    assert_eq!(call("edge-0")?, inspect(&[])?);

    deploy_version(&cluster, "2", SITE_SCOPE, &["--activate"])?;
    for (edge, site) in [("edge-0", "site-0"), ("edge-1", "site-1")] {
        assert_eq!(call(edge)?, inspect(&["--site", site])?);
    }
    let error = inspect(&[]).unwrap_err();
    assert!(
        error.to_string().contains("select one with --site"),
        "{error}"
    );
    Ok(())
}

#[test]
fn inspect_delete_and_reset_find_the_sites_of_a_function() -> Result<()> {
    let cluster = start_sites(&[])?;
    for (version, keys, sites) in [
        ("1", "home = 'site-1'", &["site-1"][..]),
        ("2", SITE_SCOPE, &["site-0", "site-1"]),
    ] {
        deploy_version(&cluster, version, keys, &["--activate"])?;
        let before = call_in_sites(&cluster)?;
        let output = cluster.run_command(&["inspect", FUNCTION, "--params", PARAMS, "--json"])?;
        let report: Value = serde_json::from_str(&output)?;
        let reports = report["sites"].as_object().unwrap();
        assert_eq!(Vec::from_iter(reports.keys()), sites);
        assert!(
            reports
                .values()
                .all(|report| report["outcome"]["kind"] == "result"),
            "{output}"
        );

        let output = cluster.run_command(&["delete", FUNCTION, "--params", PARAMS, "--yes"])?;
        assert_eq!(output.lines().count(), sites.len(), "{output}");
        assert!(
            call_in_sites(&cluster)?
                .iter()
                .all(|result| !before.contains(result))
        );

        for selection in ["--all", r#"--params={"fail": 1}"#] {
            for edge in ["edge-0", "edge-1"] {
                let reply = cluster.call(edge, FUNCTION, r#"{"fail": 1}"#)?;
                assert_eq!(reply.get_error_code().as_deref(), Some("function-error"));
            }
            let output = cluster.run_command(&["reset", FUNCTION, selection])?;
            let is_cleared =
                |line: &str| line.ends_with("cleared 1 request") || line.contains("cleared;");
            assert_eq!(
                output.lines().filter(|line| is_cleared(line)).count(),
                sites.len(),
                "{output}"
            );
        }
    }
    for command in [&["delete", "--yes"][..], &["reset"], &["inspect"]] {
        let arguments = [command, &["/test/absent", "--params", PARAMS]].concat();
        assert_fails_with(cluster.run_command(&arguments), "no function");
    }
    Ok(())
}

#[test]
fn a_function_leaves_its_home_only_by_explicit_commands() -> Result<()> {
    let cluster = start_sites(&[])?;
    deploy_version(&cluster, "1", "", &[])?;
    let before = call_in_sites(&cluster)?;
    assert_eq!(before[0], before[1]);
    for (version, keys, expected) in [
        ("2", "home = 'site-1'", "its saved results cannot move"),
        ("1", SITE_SCOPE, "give it a new `version`"),
        ("2", SITE_SCOPE, "pass --activate"),
    ] {
        assert_fails_with(deploy_version(&cluster, version, keys, &[]), expected);
        assert_eq!(call_in_sites(&cluster)?, before);
    }

    deploy_version(&cluster, "2", SITE_SCOPE, &["--activate"])?;
    assert_eq!(describe_results(&cluster)?, "2 in site-0, 2 in site-1");
    let rollback = ["function", "activate", FUNCTION, "1"];
    assert_fails_with(cluster.run_command(&rollback), "2 --force --site site-1");
    cluster.run_command(&[
        "function",
        "retire",
        FUNCTION,
        "2",
        "--force",
        "--site=site-1",
    ])?;
    cluster.run_command(&rollback)?;
    assert_eq!(call_in_sites(&cluster)?, before);

    for version in ["2", "1"] {
        cluster.run_command(&["function", "retire", FUNCTION, version, "--force"])?;
    }
    assert_fails_with(
        deploy_version(&cluster, "1", "home = 'site-1'", &[]),
        "give it a new `version`",
    );
    deploy_version(&cluster, "3", "home = 'site-1'", &[])?;
    assert_eq!(describe_results(&cluster)?, "3 in site-1, 3 in site-1");
    Ok(())
}

#[test]
fn a_home_site_changes_its_functions_alone_but_takes_no_new_one() -> Result<()> {
    let cluster = start_sites(&[])?;
    deploy_version(&cluster, "1", "home = 'site-1'", &[])?;
    let caller = Project::new("")?;
    let deploy_caller = |keys: &str| {
        let table =
            format!("[[function]]\nname = '/test/caller'\ncalls = ['{FUNCTION}']\n{WORKER_KEYS}");
        caller.write_file("functions.toml", table + keys)?;
        caller.deploy(&cluster)
    };
    assert_fails_with(deploy_caller(""), "does not run in its site site-0");

    apply_to_site(&cluster, FaultAction::Kill, "site-0")?;
    assert_fails_with(
        deploy_caller("home = 'site-1'"),
        "site site-0 may be the home of /test/caller",
    );
    let output = deploy_model(&cluster, "2", "home = 'site-1'", &[])?;
    let mut words = output.split(' ').skip_while(|word| *word != "version");
    let derived_version = words.nth(1).expect("the summary names the version");
    cluster.run_command(&["function", "activate", FUNCTION, derived_version])?;
    cluster.run_command(&["function", "retire", FUNCTION, "1"])?;
    assert!(
        cluster
            .call("edge-1", FUNCTION, PARAMS)?
            .get_text()
            .starts_with("2 ")
    );
    Ok(())
}

#[test]
fn a_backup_restores_the_functions_and_deletions_of_every_site() -> Result<()> {
    let mut cluster = start_sites(&[])?;
    deploy_version(&cluster, "1", SITE_SCOPE, &[])?;
    let deleted = call_in_sites(&cluster)?;
    let directory = tempfile::tempdir()?;
    cluster.copy_disks_to(&directory.path().join("disks"))?;
    deploy_version(&cluster, "2", SITE_SCOPE, &[])?;
    cluster.run_command(&["function", "activate", FUNCTION, "2", "--site=site-1"])?;
    let path = directory
        .path()
        .join("backup")
        .to_string_lossy()
        .into_owned();
    cluster.run_command(&["backup", &path])?;
    cluster.run_command(&["delete", FUNCTION, "--function-version=1", "--yes"])?;

    cluster.roll_back_disks(&directory.path().join("disks"))?;
    assert_eq!(call_in_sites(&cluster)?, deleted);
    cluster.run_command(&["restore", &path])?;
    assert_eq!(describe_results(&cluster)?, "1 in site-0, 2 in site-1");
    cluster.run_command(&["function", "activate", FUNCTION, "1"])?;
    assert!(
        call_in_sites(&cluster)?
            .iter()
            .all(|result| !deleted.contains(result))
    );

    cluster.stop()?;
    let new_cluster = cluster.start_beside(&TOPOLOGY)?;
    new_cluster.run_command(&["restore", &path])?;
    assert_eq!(describe_results(&new_cluster)?, "1 in site-0, 2 in site-1");
    Ok(())
}

#[test]
fn a_revocation_reaches_the_site_that_the_command_missed() -> Result<()> {
    let cluster = start_sites(&["--secure"])?;
    deploy_version(&cluster, "1", SITE_SCOPE, &[])?;
    let issued = cluster.run_command(&["credentials", "issue", "--prefix=/test", "crane"])?;
    let token_path = cluster.get_directory().join("crane.token");
    std::fs::write(&token_path, issued.split_once(',').unwrap().1)?;
    let token_option = format!("--token-file={}", token_path.display());
    let call = || {
        cluster.run_command(&[
            "call",
            FUNCTION,
            "--params",
            PARAMS,
            "--site=site-1",
            &token_option,
        ])
    };
    call()?;

    apply_to_site(&cluster, FaultAction::Kill, "site-1")?;
    let revoke = ["credentials", "revoke", "crane"];
    assert_fails_with(cluster.run_command(&revoke), "missed these sites: site-1;");
    apply_to_site(&cluster, FaultAction::Restart, "site-1")?;
    apply_to_site(&cluster, FaultAction::Kill, "site-0")?;
    assert_fails_with(call(), "revoked");

    apply_to_site(&cluster, FaultAction::Restart, "site-0")?;
    assert!(
        cluster
            .run_command(&revoke)?
            .contains("site site-1: 8 of 8 nodes saved")
    );
    Ok(())
}

#[test]
fn node_commands_and_the_dashboard_reach_the_second_site() -> Result<()> {
    let cluster = start_sites(&[])?;
    let output = cluster.run_command(&["add-node", "compute", "--zone=site-1/zone-0"])?;
    assert_eq!(cluster.get_node(output.trim())?.site, "site-1");
    cluster.run_command(&["node", "remove", "compute-3"])?;
    assert_fails_with(
        cluster.run_command(&["node", "drain", "compute-9"]),
        "compute-9",
    );

    let address = cluster.get_node("controller-0")?.http_address;
    for (query, site, node_count) in [("", "site-0", 8), ("?site=site-1", "site-1", 9)] {
        let overview = send_get(&address, &format!("/v1/overview{query}"))?.into_result()?;
        assert_eq!(overview["site"], site);
        assert_eq!(overview["sites"], serde_json::json!(["site-0", "site-1"]));
        assert_eq!(overview["nodes"].as_array().unwrap().len(), node_count);
    }
    assert_eq!(send_get(&address, "/v1/overview?site=east")?.status, 404);
    Ok(())
}
