//! A script outside the function's directory is refused, and no script's text decides what is pinned.

use std::collections::BTreeSet;
use std::os::unix::fs::symlink;

use nearfield_membership::{ClusterMap, CodeSource, Function, FunctionVersion, NodeDescriptor};
use nearfield_package::{
    FunctionPlan, PackageError, format_short_digest, plan_functions, relocate_function,
};
use nearfield_wire::compute_sha256;
use proptest::prelude::*;
use serde_json::json;

use super::*;

const REMEDY: &str =
    "set `directory` to one that contains it, list the files that it needs in `files`";

/// Declares a function in `root/code`. Commas separate the arguments of `command`.
fn declare_command(root: &Path, command: &str) -> FunctionConfig {
    let expand = |text: &str| text.replace("ROOT", root.to_str().unwrap());
    let command = expand(command);
    let mut config = declare_function(
        &root.join("code"),
        &Vec::from_iter(command.split(',')),
        None,
    );
    config.environment = [("APP", "ROOT/srv"), ("APP_MAIN", "ROOT/srv/main.py")]
        .map(|(name, value)| (name.into(), expand(value)))
        .into();
    config
}

fn create_scripts() -> TempDir {
    let launchers = ["tool", "bin/job", "bin/python3", "conda/bin/conda"];
    let others = [
        "code/run.sh",
        "plain",
        "srv/main.py",
        "srv/__main__.py",
        "srv/out.log",
        "conda/bin/job.sh",
        "conda/conda-meta/history",
    ];
    let root = create_directory(&[&launchers[..], &others].concat());
    for name in launchers {
        fs::write(root.path().join(name), "#!/bin/sh\n").unwrap();
    }
    root
}

const EXTERNAL_COMMANDS: [&str; 15] = [
    "python3,ROOT/srv/main.py",
    "python3,ROOT/only-on-nodes.py",
    "sh,-e,ROOT/plain",
    "ROOT/tool",
    "ROOT/bin/job",
    "ROOT/conda/bin/job.sh",
    "cat,--x=ROOT/srv/main.py",
    "sh,-c,exec python3 'ROOT/srv/main.py' | cat",
    "sh,-c,cd ROOT/srv && python3 main.py",
    "sh,-c,cd ROOT; cd srv; python3 -m main",
    "env,-C,ROOT/srv,python3,main.py",
    "sh,-c,python3 \"$APP\"/main.py",
    "sh,-c,python3 ${APP_MAIN}",
    "sh,-c,python3 $APP_MAIN",
    "python3,-u,ROOT/srv",
];
const HOST_COMMANDS: [&str; 9] = [
    "/bin/sh,run.sh",
    "ROOT/conda/bin/conda,run",
    "ROOT/bin/python3",
    "cat,ROOT/plain",
    "sh,-c,sh >> ROOT/plain",
    "sh,-c,/bin/cat > ROOT/output.py",
    "sh,-c,/bin/cat > ROOT/srv/main.py",
    "sh,-c,cd $APP && cat out.log > main.py",
    "sh,run.sh,$APP/out.log",
];

#[test]
fn a_script_outside_the_directory_is_refused_but_the_hosts_software_is_not() {
    let root = create_scripts();
    let relative_commands = [
        "../tool",
        "cat,--x=../srv/main.py",
        "sh,-c,python3 ../srv/main.py",
    ];
    for command in EXTERNAL_COMMANDS.into_iter().chain(relative_commands) {
        let mut config = declare_command(root.path(), command);
        let refusal = scan_declaration(&config).refusal.unwrap_or_default();
        assert!(refusal.contains(REMEDY), "{command}: {refusal}");
        config.files = Some(Vec::new());
        assert_eq!(scan_declaration(&config).refusal, None, "{command}");
    }
    for command in HOST_COMMANDS {
        let config = declare_command(root.path(), command);
        assert_eq!(scan_declaration(&config).refusal, None, "{command}");
    }
}

#[test]
fn a_node_refuses_a_version_of_an_earlier_release_that_would_run_an_original() {
    let (root, copy) = (create_scripts(), create_directory(&["run.sh"]));
    symlink("/bin/cat", root.path().join("code/linked")).unwrap();
    symlink("code", root.path().join("current")).unwrap();
    let is_refused = |command: &str| {
        let mut config = declare_command(root.path(), command);
        config.relocates_embedded_paths = false;
        match relocate_function(
            &mut config,
            copy.path().into(),
            &scan_directory(copy.path()),
        ) {
            Err(PackageError::ExternalScript(_)) => true,
            result => result.map(|()| false).unwrap(),
        }
    };
    let originals = [
        "./linked",
        "sh,ROOT/current/run.sh",
        "sh,-c,sh ROOT/code/run.sh",
    ];
    for command in EXTERNAL_COMMANDS.into_iter().chain(originals) {
        assert!(is_refused(command), "{command}");
    }
    for command in HOST_COMMANDS.into_iter().chain(["sh,ROOT/code/run.sh"]) {
        assert!(!is_refused(command), "{command}");
    }
}

/// Returns the path that release 0.6.0 gave its copy of `root/srv/main.py`.
fn get_copy_path(root: &Path) -> String {
    let digest = compute_sha256(root.join("srv").as_os_str().as_encoded_bytes());
    format!(
        ".nearfield-external/{}/main.py",
        format_short_digest(&digest)
    )
}

#[test]
fn a_package_with_the_copy_of_an_external_script_runs_that_copy() {
    let root = create_scripts();
    let copy_path = get_copy_path(root.path());
    let copy = create_directory(&[&copy_path]);
    let manifest =
        scan_declaration(&declare_function(copy.path(), &[], Some(&[&copy_path]))).manifest;
    for relocates_embedded_paths in [false, true] {
        let mut config = declare_command(root.path(), "sh,-c,python3 ROOT/srv/main.py");
        config.relocates_embedded_paths = relocates_embedded_paths;
        relocate_function(&mut config, copy.path().into(), manifest.as_ref().unwrap()).unwrap();
        assert_eq!(
            config.command[2],
            format!("python3 {}/{copy_path}", copy.path().display())
        );
    }
}

fn plan_installed_version(
    local: &LocalDeclaration,
    versions: Vec<FunctionVersion>,
) -> FunctionPlan {
    let descriptors = ["a", "b", "c"].map(|name| NodeDescriptor {
        name: name.into(),
        zone: "a".into(),
        address: "127.0.0.1:1".into(),
        is_witness: false,
    });
    let mut map = json!(ClusterMap::new_running(descriptors.into(), 3).unwrap());
    map["functions"] = json!({"/f": Function { versions, ..Function::default() }});
    let node = json!({
        "name": "a", "role": "compute", "zone": "a",
        "ndn_address": "127.0.0.1:1", "http_address": "127.0.0.1:2",
    });
    plan_functions(
        &serde_json::from_value(map).unwrap(),
        &serde_json::from_value(node).unwrap(),
        std::slice::from_ref(local),
    )
}

#[test]
fn an_installed_version_with_an_external_script_is_assigned_only_to_serve_its_outcomes() {
    let root = create_scripts();
    let local = scan_declaration(&declare_command(root.path(), "python3,ROOT/srv/main.py"));
    let plan = plan_installed_version(&local, Vec::new());
    assert!(
        plan.proposals.is_empty() && plan.differences[0].contains(REMEDY),
        "{plan:?}"
    );

    // Release 0.5.0 pinned no file, and release 0.6.0 pinned a copy.
    let without_copy = local.to_version().unwrap();
    let with_copy = FunctionVersion {
        digest: local.config.compute_digest(Some([1; 32])),
        files_digest: Some([1; 32]),
        source: CodeSource::Installed {
            file_digests: [(get_copy_path(root.path()), [2; 32])].into(),
        },
        ..without_copy.clone()
    };
    for pinned in [without_copy, with_copy] {
        let plan = plan_installed_version(&local, vec![pinned.clone()]);
        let [assignment] = &plan.assignments[..] else {
            panic!("{plan:?}");
        };
        assert_eq!(assignment.digest, pinned.digest);
        assert!(
            assignment
                .refusal
                .as_ref()
                .is_some_and(|text| text.contains(REMEDY))
        );
        assert_eq!(plan.differences, [""; 0]);
    }
}

const FILE_PATHS: [&str; 8] = [
    "code/main.py",
    "code/helper.py",
    "code/job",
    "code/lib/__init__.py",
    "srv/main.py",
    "srv/helper.py",
    "srv/job",
    "srv/lib/__init__.py",
];
const SCRIPT_LINES: [&str; 8] = [
    "#!/bin/sh",
    "#!/usr/bin/env python3",
    "import helper",
    "from lib import table",
    "import_module('main')",
    "open(__file__ + '.ini')",
    ". \"$(dirname \"$0\")/job\"",
    "\x7fELF",
];
const ARGUMENTS: [&str; 10] = [
    "python3",
    "sh",
    "main.py",
    "./job",
    "ROOT/code/main.py",
    "ROOT/srv/main.py",
    "ROOT/srv/job",
    "../srv/job",
    "--script=ROOT/srv/main.py",
    "python3 ROOT/srv/main.py",
];

proptest! {
    #[test]
    fn the_pinned_paths_never_depend_on_the_text_of_a_file(
        paths in prop::sample::subsequence(&FILE_PATHS, 0..=FILE_PATHS.len()),
        texts in prop::collection::vec(prop::collection::vec(prop::sample::select(&SCRIPT_LINES), 0..4), FILE_PATHS.len()),
        arguments in prop::collection::vec(prop::sample::select(&ARGUMENTS), 1..4),
        files in prop::option::of(prop::sample::subsequence(&["*.py", "lib", "**", "!helper.py"], 0..3)),
    ) {
        let root = create_directory(&paths);
        let mut config = declare_command(root.path(), &arguments.join(","));
        config.files = files.map(|globs| globs.into_iter().map(String::from).collect());
        let list_paths = || {
            let manifest = scan_declaration(&config).manifest;
            manifest.map(|manifest| BTreeSet::from_iter(manifest.files.into_keys()))
        };
        let expected = list_paths();
        for (path, lines) in paths.iter().zip(texts) {
            fs::write(root.path().join(path), lines.join("\n")).unwrap();
        }
        prop_assert_eq!(&list_paths(), &expected);
        for path in expected.unwrap_or_default() {
            prop_assert!(paths.contains(&&*format!("code/{path}")), "{path} is not in the directory");
        }
    }
}
