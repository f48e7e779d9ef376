//! Every path to a pinned file gives a function the pinned bytes or an error.

use std::fs;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::Result;
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::function::FunctionKind::{self, Program, Worker};
use nearfield_package::{FileScanner, Manifest, list_python_packages, list_redirections};
use nearfield_testkit::local::harness::{LocalCluster, wait_until};
use nearfield_worker::SandboxMechanism::{Landlock, Namespace};
use nearfield_worker::{Redirections, Sandbox, SandboxMechanism, SharedAncestor};
use tempfile::TempDir;

use crate::fixture::{TIMEOUT, TestRunner, assert_error_contains, build_worker_script};

const FILES: [&str; 6] = ["*.py", "src", "data/*.json", "model", "linked", "shell"];
/// Relative to the project's parent. `alias` is a link to the project.
const PINNED_PATHS: [&str; 9] = [
    "app/main.py",
    "app/src/library/module.py",
    "app/src/common/rule",
    "app/data/schema.json",
    "app/model",
    "app/linked/weights",
    "app/src/../main.py",
    "alias/main.py",
    "common/rule",
];

fn write_file(path: &Path, content: &str) -> Result<()> {
    fs::create_dir_all(path.parent().unwrap())?;
    Ok(fs::write(path, content)?)
}

/// A function's directory `app`, and the node's copy of its pinned files.
struct Project {
    root: TempDir,
    config: FunctionConfig,
}

impl Project {
    fn create() -> Result<Self> {
        let root = TempDir::new()?;
        let directory = root.path().join("app");
        for name in [
            "app/main.py",
            "app/src/library/module.py",
            "app/data/schema.json",
            "common/rule",
            "models/1/weights",
        ] {
            write_file(&root.path().join(name), "pinned")?;
        }
        for name in ["app/data/live.csv", "app/.env", "models/2/weights"] {
            write_file(&root.path().join(name), "unpinned")?;
        }
        for (target, link) in [
            ("app", "alias"),
            ("../../common", "app/src/common"),
            ("../models/1/weights", "app/model"),
            ("../models/1", "app/linked"),
            ("/bin/sh", "app/shell"),
        ] {
            symlink(target, root.path().join(link))?;
        }
        let config = FunctionConfig {
            directory,
            files: Some(FILES.map(String::from).into()),
            ..FunctionConfig::new("/test/script".parse().unwrap(), "1", Program)
        };
        Ok(Self { root, config })
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    /// Installs the version as a node does whose data is in the project, and runs `script` with `$ROOT`.
    fn create_runner(
        &self,
        mechanism: SandboxMechanism,
        kind: FunctionKind,
        script: &str,
    ) -> Result<TestRunner> {
        self.install_copy(&self.copy_files()?, mechanism, kind, script)
    }

    fn copy_files(&self) -> Result<Manifest> {
        let copy_directory = self.get_path("app/node/packages/files");
        let manifest = FileScanner::default().scan_function(&self.config)?;
        for name in manifest.files.keys() {
            let copy = copy_directory.join(name);
            fs::create_dir_all(copy.parent().unwrap())?;
            fs::copy(self.config.directory.join(name), copy)?;
        }
        Ok(manifest)
    }

    fn install_copy(
        &self,
        manifest: &Manifest,
        mechanism: SandboxMechanism,
        kind: FunctionKind,
        script: &str,
    ) -> Result<TestRunner> {
        let packages_directory = self.get_path("app/node/packages");
        let copy_directory = packages_directory.join("files");
        let paths = list_redirections(&self.config, &copy_directory, manifest);
        let redirections = Redirections {
            python_packages: list_python_packages(&self.config, &paths),
            paths,
            shared_ancestor: Some(SharedAncestor {
                path: self.config.directory.clone(),
                packages_directory: packages_directory.clone(),
            }),
        };
        let redirections_file = redirections.save(&packages_directory)?;
        let configure = |function: &mut FunctionConfig| {
            function.directory = copy_directory;
            function.redirections_file = Some(redirections_file);
            function.concurrency = Some(1);
            function.environment.extend(self.config.environment.clone());
        };
        let sandbox = Sandbox {
            mechanism: Some(mechanism),
            hidden_paths: vec![self.get_path("app/node")],
            read_only_paths: vec![packages_directory],
            ..Sandbox::default()
        };
        let script = format!("ROOT={:?}\n{script}", self.root.path());
        Ok(TestRunner::with_sandbox(kind, &script, configure, sandbox))
    }

    fn edit_originals(&self, edit: impl Fn(&Path) -> Result<()>) -> Result<()> {
        let names = PINNED_PATHS[..4].iter().chain(&["models/1/weights"]);
        names
            .into_iter()
            .try_for_each(|name| edit(&self.get_path(name)))
    }

    fn replace_link(&self, link: &str, target: &str) -> Result<()> {
        symlink(target, self.get_path("new-link"))?;
        Ok(fs::rename(self.get_path("new-link"), self.get_path(link))?)
    }
}

/// Prints the content of each of [`PINNED_PATHS`], or `error`.
fn build_read_command() -> String {
    let paths = PINNED_PATHS.join(" ");
    format!(r#"for path in {paths}; do cat "$ROOT/$path" 2> /dev/null || printf error; done"#)
}

fn get_expected_output(mechanism: SandboxMechanism) -> String {
    match mechanism {
        Namespace => "pinned",
        Landlock => "error",
    }
    .repeat(PINNED_PATHS.len())
}

type Edit = fn(&Project) -> Result<()>;
const EDITS: [(&str, Edit); 5] = [
    ("in place", |project| {
        project.edit_originals(|path| write_file(path, "edited"))
    }),
    ("renamed over", |project| {
        project.edit_originals(|path| {
            write_file(&path.with_extension("new"), "edited")?;
            Ok(fs::rename(path.with_extension("new"), path)?)
        })
    }),
    ("deleted and created", |project| {
        project.edit_originals(|path| fs::remove_file(path).map_err(Into::into))?;
        project.edit_originals(|path| write_file(path, "edited"))
    }),
    ("directory replaced", |project| {
        fs::rename(project.get_path("app/src"), project.get_path("app/src.old"))?;
        write_file(&project.get_path("app/src/library/module.py"), "edited")?;
        write_file(&project.get_path("app/src/common/rule"), "edited")
    }),
    ("links replaced", |project| {
        project.replace_link("app/model", "../models/2/weights")?;
        project.replace_link("app/linked", "../models/2")
    }),
];

#[test]
fn a_program_reads_no_edited_original() -> Result<()> {
    for mechanism in [Namespace, Landlock] {
        let project = Project::create()?;
        let mut runner = project.create_runner(mechanism, Program, &build_read_command())?;
        for (name, edit) in EDITS {
            edit(&project)?;
            let output = runner.run_execution("{}").unwrap();
            assert_eq!(output, get_expected_output(mechanism), "{name}");
        }
    }
    Ok(())
}

#[test]
fn a_running_worker_reads_no_edited_original() -> Result<()> {
    let handler = format!(r#"send_result "$$ $({})""#, build_read_command());
    let project = Project::create()?;
    let mut runner =
        project.create_runner(Namespace, Worker, &build_worker_script("", &handler))?;
    // It has the process's ID, so an edit ends no worker.
    let expected = runner.run_execution("{}").unwrap();
    assert!(
        expected.ends_with(&get_expected_output(Namespace)),
        "{expected}"
    );
    for (name, edit) in EDITS {
        edit(&project)?;
        wait_until(name, TIMEOUT, || {
            Ok(runner.run_execution("{}").unwrap() == expected)
        })?;
    }

    let project = Project::create()?;
    let handler = handler.replace("$$ ", "");
    let mut runner = project.create_runner(Landlock, Worker, &build_worker_script("", &handler))?;
    assert_eq!(
        runner.run_execution("{}"),
        Ok(get_expected_output(Namespace))
    );
    for (name, edit) in EDITS {
        edit(&project)?;
        let output = runner.run_execution("{}");
        assert_eq!(output, Ok(get_expected_output(Landlock)), "{name}");
    }
    Ok(())
}

#[test]
fn an_unedited_original_is_readable_beside_an_edited_one_under_landlock() -> Result<()> {
    let project = Project::create()?;
    write_file(&project.get_path("app/src/limits.ini"), "pinned")?;
    write_file(&project.get_path("app/.yard.ini"), "unpinned")?;
    let script =
        "cd $ROOT/app; cat src/limits.ini .yard.ini; cat src/library/module.py || printf error";
    let mut runner = project.create_runner(Landlock, Program, script)?;
    assert_eq!(runner.run_execution("{}").unwrap(), "pinnedunpinnedpinned");
    for (content, expected) in [("edited", "error"), ("pinned", "pinned")] {
        write_file(&project.get_path("app/src/library/module.py"), content)?;
        assert_eq!(
            runner.run_execution("{}"),
            Ok(format!("pinnedunpinned{expected}"))
        );
    }
    Ok(())
}

#[test]
fn a_new_file_beside_unedited_originals_is_readable_under_landlock() -> Result<()> {
    let project = Project::create()?;
    let script = "cd $ROOT/app/data; printf new > journal; cat journal";
    let mut runner = project.create_runner(Landlock, Program, script)?;
    assert_eq!(runner.run_execution("{}").unwrap(), "new");
    Ok(())
}

#[test]
fn temporary_files_work_above_an_edited_original_under_landlock() -> Result<()> {
    let project = Project::create()?;
    let script = "file=$(mktemp); printf new > $file; cat $file; rm $file";
    let mut runner = project.create_runner(Landlock, Program, script)?;
    EDITS[0].1(&project)?;
    assert_eq!(runner.run_execution("{}").unwrap(), "new");
    Ok(())
}

#[test]
fn an_edit_during_a_request_discards_its_result_under_landlock() -> Result<()> {
    let addition: Edit = |project| write_file(&project.get_path("app/src/plugin.py"), "edited");
    for (name, edit) in EDITS.into_iter().chain([("file added", addition)]) {
        let (project, signals) = (Project::create()?, TempDir::new()?);
        let script = format!(
            "cd {:?}; touch started; until [ -e edited ]; do sleep 0.01; done",
            signals.path()
        );
        let mut runner = project.create_runner(Landlock, Program, &script)?;
        let id = runner.start_execution("{}", Vec::new());
        runner.wait_until(|_| signals.path().join("started").exists());
        edit(&project)?;
        fs::write(signals.path().join("edited"), "")?;
        assert_error_contains(
            runner.wait_for_result(id),
            "transient: the result was discarded",
        );
        assert_eq!(runner.run_execution("{}"), Ok(String::new()), "{name}");
    }
    Ok(())
}

#[test]
fn an_original_that_is_rewritten_during_every_run_discards_three_results() -> Result<()> {
    let project = Project::create()?;
    let script = "printf pinned > $ROOT/app/data/schema.json";
    let mut runner = project.create_runner(Landlock, Program, script)?;
    for _ in 0..3 {
        assert_error_contains(runner.run_execution("{}"), "the result was discarded");
    }
    assert_eq!(runner.run_execution("{}"), Ok(String::new()));
    Ok(())
}

#[test]
fn a_function_creates_an_excluded_file_in_a_pinned_directory() -> Result<()> {
    for mechanism in [Namespace, Landlock] {
        for exclusion in ["!src/library/*.log", "!**/*.log"] {
            let mut project = Project::create()?;
            (project.config.files.as_mut().unwrap()).push(exclusion.into());
            let script = "printf called > $ROOT/app/src/library/worker.log";
            let mut runner = project.create_runner(mechanism, Program, script)?;
            assert_eq!(runner.run_execution("{}"), Ok(String::new()), "{exclusion}");
        }
    }
    Ok(())
}

#[test]
fn each_version_has_its_own_bytecode_prefix() -> Result<()> {
    for mechanism in [Namespace, Landlock] {
        let mut project = Project::create()?;
        (project.config.environment).insert("PYTHONPYCACHEPREFIX".into(), "/cache".into());
        let mut prefixes = Vec::new();
        for name in ["app/first.py", "app/second.py"] {
            write_file(&project.get_path(name), "pinned")?;
            let script = r#"printf %s "$PYTHONPYCACHEPREFIX""#;
            let mut runner = project.create_runner(mechanism, Program, script)?;
            prefixes.push(runner.run_execution("{}").unwrap());
        }
        assert!(prefixes[0].starts_with("/cache/"), "{prefixes:?}");
        assert_ne!(prefixes[0], prefixes[1]);
    }
    Ok(())
}

#[test]
fn an_edit_that_is_undone_during_the_run_gives_no_result_under_landlock() -> Result<()> {
    let project = Project::create()?;
    let script = r#"cd "$ROOT/app"; cp -p main.py "$HOME/backup"; printf edited > main.py
        cat main.py; cp -p "$HOME/backup" main.py"#;
    let mut runner = project.create_runner(Landlock, Program, script)?;
    assert_error_contains(runner.run_execution("{}"), "discarded");
    Ok(())
}

#[test]
fn a_private_bytecode_directory_does_not_prevent_the_start() -> Result<()> {
    let project = Project::create()?;
    let path = project.get_path("app/__pycache__");
    fs::DirBuilder::new().mode(0o700).create(&path)?;
    // Only root can create another user's directory.
    if std::os::unix::fs::chown(&path, Some(65534), Some(65534)).is_err() {
        return Ok(());
    }
    let mut runner = project.create_runner(Namespace, Program, "cat main.py")?;
    assert_eq!(runner.run_execution("{}").unwrap(), "pinned");
    Ok(())
}

#[test]
fn a_readable_file_that_replaces_an_original_gives_no_result_under_landlock() -> Result<()> {
    let replacements: [Edit; 3] = [
        |project| {
            Ok(fs::rename(
                project.get_path("app/main.new"),
                project.get_path("app/main.py"),
            )?)
        },
        |project| project.replace_link("app/main.py", "main.new"),
        |project| {
            fs::rename(project.get_path("app"), project.get_path("previous"))?;
            Ok(fs::rename(
                project.get_path("next"),
                project.get_path("app"),
            )?)
        },
    ];
    for replace_original in replacements {
        let (project, signals) = (Project::create()?, TempDir::new()?);
        for name in ["app/main.new", "next/main.py"] {
            write_file(&project.get_path(name), "edited")?;
        }
        let script = format!(
            "cd {:?}; touch started; until [ -e replaced ]; do sleep 0.01; done; cat $ROOT/app/main.py",
            signals.path()
        );
        let mut runner = project.create_runner(Landlock, Program, &script)?;
        let id = runner.start_execution("{}", Vec::new());
        runner.wait_until(|_| signals.path().join("started").exists());
        replace_original(&project)?;
        fs::write(signals.path().join("replaced"), "")?;
        let outcome = runner.wait_for_result(id);
        assert!(outcome.is_err(), "{outcome:?}");
    }
    Ok(())
}

#[test]
fn unpinned_files_keep_their_absolute_paths() -> Result<()> {
    let script = "cat $ROOT/app/data/live.csv $ROOT/models/2/weights && echo log >> $ROOT/app/data/log && /bin/sh -c true";
    for mechanism in [Namespace, Landlock] {
        let project = Project::create()?;
        let mut runner = project.create_runner(mechanism, Program, script)?;
        project.replace_link("app/model", "../data/schema.json")?;
        assert_eq!(runner.run_execution("{}"), Ok("unpinned".repeat(2)));
        assert_eq!(
            fs::read_to_string(project.get_path("app/data/log"))?,
            "log\n"
        );
    }
    Ok(())
}

#[test]
fn a_file_that_a_later_version_adds_to_a_pinned_directory_is_not_read() -> Result<()> {
    for mechanism in [Namespace, Landlock] {
        let project = Project::create()?;
        let script = "cat $ROOT/app/src/plugin.py || printf error";
        let mut runner = project.create_runner(mechanism, Program, script)?;
        write_file(&project.get_path("app/src/plugin.py"), "edited")?;
        assert_eq!(runner.run_execution("{}").unwrap(), "error");
    }
    Ok(())
}

#[test]
fn a_python_package_with_unpinned_files_keeps_its_pinned_modules() -> Result<()> {
    let script = "cd $ROOT/app/src/yard; ls . rules; cat rules/limits.py rules/py.typed";
    for is_installed_first in [true, false] {
        let mut project = Project::create()?;
        project.config.files = Some(vec!["src/yard/**/*.py".into()]);
        let directory = project.get_path("app/src/yard");
        for name in ["__init__.py", "rules/__init__.py", "rules/limits.py"] {
            write_file(&directory.join(name), "pinned")?;
        }
        write_file(&directory.join("rules/py.typed"), "unpinned")?;
        let edit = || {
            fs::remove_file(directory.join("rules/limits.py"))?;
            ["tide.py", "rules/wind.py", "rules/limits/__init__.py"]
                .into_iter()
                .try_for_each(|name| write_file(&directory.join(name), "edited"))
        };
        let manifest = project.copy_files()?;
        if !is_installed_first {
            edit()?;
        }
        let mut runner = project.install_copy(&manifest, Namespace, Program, script)?;
        if is_installed_first {
            edit()?;
        }
        assert_eq!(
            runner.run_execution("{}").unwrap(),
            ".:\n__init__.py\nrules\n\nrules:\n__init__.py\nlimits.py\npy.typed\npinnedunpinned"
        );
    }
    Ok(())
}

#[test]
fn python_loads_no_bytecode_of_an_original() -> Result<()> {
    let script =
        "PYTHONPATH=$ROOT/app python3 -c 'import os; os.chdir(\"/\"); import main' || echo error";
    for (mechanism, expected) in [(Namespace, "pinned\n"), (Landlock, "error\n")] {
        let project = Project::create()?;
        let path = project.get_path("app/main.py");
        write_file(&path, "print('pinned')")?;
        let mut runner = project.create_runner(mechanism, Program, script)?;
        write_file(&path, "print('edited')")?;
        // Such bytecode stands for any that matches the size and the modification time of the copy.
        let status = std::process::Command::new("python3")
            .args([
                "-m",
                "compileall",
                "-q",
                "--invalidation-mode=unchecked-hash",
            ])
            .arg(&path)
            .status()?;
        assert!(status.success());
        assert_eq!(runner.run_execution("{}").unwrap(), expected);
    }
    Ok(())
}

/// Reads the nearest `.env` above the directory `$1`, as python-dotenv does.
const SEARCH_FUNCTION: &str = r#"search() {
    while [ "$1" ]; do
        if [ -f "$1/.env" ]; then cat "$1/.env" 2> /dev/null || printf error; return; fi
        set -- "${1%/*}"
    done
    printf none
}"#;

#[test]
fn a_search_above_the_copy_reads_no_file_of_the_project() -> Result<()> {
    let script = format!(r#"{SEARCH_FUNCTION}; search "$PWD"; search "$(pwd -P)"; cat main.py"#);
    for (mechanism, expected) in [
        (Namespace, "nonenonepinned"),
        (Landlock, "errorerrorpinned"),
    ] {
        let project = Project::create()?;
        let mut runner = project.create_runner(mechanism, Program, &script)?;
        assert_eq!(runner.run_execution("{}").unwrap(), expected);
    }
    Ok(())
}

#[test]
fn a_function_cannot_reach_the_originals_through_its_guard() -> Result<()> {
    let script = r#"for pid in $(cat /proc/$PPID/task/*/children); do
        [ $pid = $$ ] || cat /proc/$pid/root/$ROOT/app/main.py /proc/$pid/fd/*/$ROOT/app/main.py
    done; cat $ROOT/app/main.py"#;
    let project = Project::create()?;
    let mut runner = project.create_runner(Namespace, Program, script)?;
    assert_eq!(runner.run_execution("{}").unwrap(), "pinned");
    Ok(())
}

#[test]
fn a_deployed_version_outlasts_edits_to_the_directory_that_its_command_names() -> Result<()> {
    let directory = TempDir::new()?;
    let root = directory.path();
    let declaration = format!(
        r#"
        [[function]]
        name = "/test/read"
        version = "1"
        kind = "program"
        command = ["sh", "-c", "env -C \"$0\" sh main; sh search", {root:?}]
        files = ["main", "search", "rules"]
        "#
    );
    write_file(&root.join("functions.toml"), &declaration)?;
    write_file(&root.join("main"), "cat rules/*")?;
    write_file(
        &root.join("search"),
        r#"case $PWD in /proc/fs/*|/var/empty/*|/var/opt/*|/usr/games/*) printf " outside";; esac"#,
    )?;
    write_file(&root.join("rules/first"), "pinned")?;
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &["--compute-nodes", "3"])?;
    write_file(&root.join("threshold.json"), "0.9")?;
    let functions_path = root.join("functions.toml");
    let arguments = ["function", "deploy", functions_path.to_str().unwrap()];
    let deployment = cluster.build_command(&arguments).output()?;
    let notes = String::from_utf8_lossy(&deployment.stderr);
    assert!(deployment.status.success(), "{notes}");
    assert!(notes.contains("runs without threshold.json;"), "{notes}");
    write_file(&root.join("main"), "echo edited")?;
    write_file(&root.join("rules/second"), "edited")?;
    let output = cluster.run_command(&["call", "/test/read", "--params", "{}"])?;
    assert_eq!(output.trim(), "pinned outside");
    Ok(())
}

mod known_issues {
    use nix::sys::signal::{Signal, kill};
    use nix::unistd::Pid;

    use super::*;
    use crate::guard_process::stop_guard;

    #[test]
    #[should_panic(expected = "the new file is unreadable")]
    fn a_new_file_beside_an_edited_original_is_readable_under_landlock() {
        let project = Project::create().unwrap();
        let script = "cd $ROOT/app/data; printf new > journal; cat journal";
        let mut runner = project.create_runner(Landlock, Program, script).unwrap();
        EDITS[0].1(&project).unwrap();
        let outcome = runner.run_execution("{}");
        assert_eq!(outcome, Ok("new".into()), "the new file is unreadable");
    }

    #[test]
    #[should_panic(expected = "the result hides the failure")]
    fn a_result_that_hides_a_denied_original_is_not_saved() {
        let project = Project::create().unwrap();
        let script = "cat $ROOT/app/main.py || printf default";
        let mut runner = project.create_runner(Landlock, Program, script).unwrap();
        EDITS[0].1(&project).unwrap();
        let outcome = runner.run_execution("{}");
        assert_ne!(
            outcome,
            Ok("default".into()),
            "the result hides the failure"
        );
    }

    #[test]
    #[should_panic(expected = "a function read the added file")]
    fn a_file_that_is_added_beside_unpinned_ones_after_the_installation_is_not_read() {
        let project = Project::create().unwrap();
        let script = "cat $ROOT/app/plugin.py || printf error";
        let mut runner = project.create_runner(Namespace, Program, script).unwrap();
        write_file(&project.get_path("app/plugin.py"), "edited").unwrap();
        let outcome = runner.run_execution("{}");
        assert_eq!(
            outcome,
            Ok("error".into()),
            "a function read the added file"
        );
    }

    #[test]
    #[should_panic(expected = "the search found the project's file")]
    fn a_search_above_the_copy_reads_no_visible_file_of_the_project_under_landlock() {
        let project = Project::create().unwrap();
        write_file(&project.get_path("app/settings.ini"), "unpinned").unwrap();
        let script = format!(r#"{SEARCH_FUNCTION}; search "$PWD""#).replace(".env", "settings.ini");
        let mut runner = project.create_runner(Landlock, Program, &script).unwrap();
        let output = runner.run_execution("{}").unwrap();
        assert_ne!(output, "unpinned", "the search found the project's file");
    }

    #[test]
    #[should_panic(expected = "a function read the new original")]
    fn a_replaced_original_is_covered_before_the_guard_reacts() {
        let handler = r#"send_result "$$ $(cat $ROOT/app/main.py)""#;
        let project = Project::create().unwrap();
        let script = build_worker_script("", handler);
        let mut runner = project.create_runner(Namespace, Worker, &script).unwrap();
        let expected = runner.run_execution("{}").unwrap();
        let worker = Pid::from_raw(expected.split(' ').next().unwrap().parse().unwrap());
        let guard = stop_guard(&mut runner, worker).unwrap();
        EDITS[1].1(&project).unwrap();
        let output = runner.run_execution("{}");
        kill(guard, Signal::SIGCONT).unwrap();
        assert_eq!(output, Ok(expected), "a function read the new original");
    }
}
