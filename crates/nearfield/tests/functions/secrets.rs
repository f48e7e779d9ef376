//! Which secrets a function can read under each sandbox mechanism, and their rotation.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use nearfield_membership::function::FunctionKind::{self, Program, Worker};
use nearfield_worker::{Sandbox, SandboxMechanism};
use tempfile::TempDir;

use crate::fixture::{TIMEOUT, TestRunner, assert_error_contains, build_worker_script};

const MECHANISMS: [SandboxMechanism; 2] = [SandboxMechanism::Namespace, SandboxMechanism::Landlock];

/// A host with the secrets `password` and `token`, and a directory for nodes.
struct Host(TempDir, SandboxMechanism);

impl Host {
    fn new(mechanism: SandboxMechanism) -> Result<Self> {
        let host = Self(TempDir::new()?, mechanism);
        fs::create_dir(host.get_path("nodes"))?;
        fs::create_dir(host.get_path("secrets"))?;
        fs::write(host.get_path("secrets/password"), "first")?;
        fs::write(host.get_path("secrets/token"), "token")?;
        Ok(host)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn start_runner(&self, kind: FunctionKind, script: &str, secret: Option<&str>) -> TestRunner {
        TestRunner::with_options(
            kind,
            script,
            |function| function.secrets.extend(secret.map(String::from)),
            |options| {
                options.scratch_directory = self.get_path("nodes").join(secret.unwrap_or("none"));
                options.sandbox = Some(Sandbox {
                    mechanism: Some(self.1),
                    hidden_paths: vec![self.get_path("nodes")],
                    secrets_directory: Some(self.get_path("secrets")),
                    ..Sandbox::default()
                });
            },
        )
    }

    /// Replaces `name` atomically with a link to `target`.
    fn replace_link(&self, name: &str, target: &str) -> Result<()> {
        symlink(target, self.get_path("secrets/.link"))?;
        Ok(fs::rename(
            self.get_path("secrets/.link"),
            self.get_path(name),
        )?)
    }
}

#[track_caller]
fn wait_for_answer(runner: &mut TestRunner, expected: &str) {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let answer = runner.run_execution("{}");
        if answer.as_deref() == Ok(expected) {
            return;
        }
        assert!(Instant::now() < deadline, "{answer:?} is not {expected}");
        runner.run_for(TIMEOUT / 300);
    }
}

#[test]
fn a_function_reads_only_its_own_secrets_and_cannot_change_them() -> Result<()> {
    for mechanism in MECHANISMS {
        let host = Host::new(mechanism)?;
        let script = build_worker_script("", r#"send_result "$NEARFIELD_SECRETS $$""#);
        let mut owner = host.start_runner(Worker, &script, Some("password"));
        let answer = owner.run_execution("{}").unwrap();
        let (copies, pid) = answer.split_once(' ').unwrap();
        assert_eq!(fs::read_to_string(format!("{copies}/password"))?, "first");

        let originals = host.get_path("secrets").display().to_string();
        let script = format!(
            r#"
            cat {originals}/password {originals}/token {copies}/password /proc/{pid}/root{copies}/password
            [ "$NEARFIELD_SECRETS" ] || exit 0
            cd "$NEARFIELD_SECRETS" && ls -A
            chmod 644 token && echo chmod
            (echo changed > token); rm -f token; touch new
            cat ./*
            "#
        );
        for (secret, expected) in [(None, ""), (Some("token"), "token\ntoken")] {
            let mut runner = host.start_runner(Program, &script, secret);
            let answer = runner.run_execution("{}");
            assert_eq!(answer.as_deref(), Ok(expected), "{mechanism:?}");
        }

        let copies = PathBuf::from(copies);
        owner
            .runtime
            .block_on(async { owner.runner.remove_function(0) });
        owner.wait_until(|_| !copies.exists());
    }
    Ok(())
}

#[test]
fn a_running_worker_sees_every_kind_of_rotation_and_its_neighbour_sees_none() -> Result<()> {
    for mechanism in MECHANISMS {
        let host = Host::new(mechanism)?;
        let original = host.get_path("secrets/password");
        let handler = r#"send_result "$(cat "$NEARFIELD_SECRETS/password")""#;
        let mut owner =
            host.start_runner(Worker, &build_worker_script("", handler), Some("password"));
        let handler = format!(r#"send_result "$(cat {})""#, original.display());
        let mut neighbour = host.start_runner(Worker, &build_worker_script("", &handler), None);
        let mut expect_password = |expected: &str| {
            wait_for_answer(&mut owner, expected);
            assert_eq!(neighbour.run_execution("{}").as_deref(), Ok(""));
        };
        expect_password("first");

        fs::write(&original, "in place")?;
        expect_password("in place");

        fs::write(host.get_path("secrets/password.new"), "renamed")?;
        fs::rename(host.get_path("secrets/password.new"), &original)?;
        expect_password("renamed");

        // Kubernetes links each name through `..data` to a directory of the current contents.
        for generation in ["..1", "..2"] {
            let directory = host.get_path("secrets").join(generation);
            fs::create_dir(&directory)?;
            fs::write(directory.join("password"), generation)?;
            host.replace_link("secrets/..data", generation)?;
            match generation {
                "..1" => host.replace_link("secrets/password", "..data/password")?,
                _ => fs::remove_dir_all(host.get_path("secrets/..1"))?,
            }
            expect_password(generation);
        }

        fs::remove_file(&original)?;
        expect_password("");
        for runner in [&owner, &neighbour] {
            assert_eq!(runner.runner.get_counters(0).worker_restarts, 0);
        }
    }
    Ok(())
}

#[test]
fn a_function_is_unavailable_until_its_secret_is_a_file_inside_the_directory() -> Result<()> {
    let read_secret = r#"cat "$NEARFIELD_SECRETS/key""#;
    let worker_script = build_worker_script("", &format!(r#"send_result "$({read_secret})""#));
    for (kind, script) in [(Program, read_secret), (Worker, &worker_script)] {
        let host = Host::new(SandboxMechanism::Landlock)?;
        let mut runner = host.start_runner(kind, script, Some("key"));
        let mut wait_for_error = |expected: &str| {
            runner.wait_until(|runner| {
                (runner.status.error.as_ref())
                    .is_some_and(|error| error.contains("secrets[0]") && error.contains(expected))
            });
            assert_eq!(runner.status.ready, 0);
        };
        wait_for_error("there is no such file");
        if kind == Program {
            fs::write(host.get_path("outside"), "outside")?;
            host.replace_link("secrets/key", "../outside")?;
            wait_for_error("move that file into compute.secrets_directory");
            host.replace_link("secrets/key", ".")?;
            wait_for_error("must be a regular file");
            fs::write(host.get_path("secrets/large"), vec![0; (1 << 20) + 1])?;
            host.replace_link("secrets/key", "large")?;
            wait_for_error("exceeds 1048576 bytes");
        }
        host.replace_link("secrets/key", "token")?;
        wait_for_answer(&mut runner, "token");
    }
    Ok(())
}

#[test]
fn secrets_are_refused_without_a_sandbox() {
    let mut runner = TestRunner::with_options(
        Program,
        "true",
        |function| function.secrets = vec!["password".into()],
        |_| {},
    );
    assert_error_contains(runner.run_execution("{}"), "needs compute.sandbox = true");
}
