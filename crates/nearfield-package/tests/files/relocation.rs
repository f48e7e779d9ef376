//! A function runs from the copy of its files.

use std::os::unix::fs::symlink;

use nearfield_package::{align_directory, check_redeployment, relocate_function};

use super::*;

#[test]
fn only_an_interpreter_and_unpinned_absolute_paths_stay_outside_the_copy() {
    check_whole_paths(true);
}

#[test]
fn a_version_of_an_earlier_release_relocates_the_same_whole_paths() {
    check_whole_paths(false);
}

fn check_whole_paths(relocates_embedded_paths: bool) {
    let directory = create_directory(&["run", "lib/a.py", "venv/bin/python3", "venv/pyvenv.cfg"]);
    symlink("/bin/sh", directory.path().join("shell")).unwrap();
    symlink("/bin/sh", directory.path().join("python3")).unwrap();
    let source = directory.path().to_string_lossy();
    for (command, files, expected) in [
        (
            "./run SRC/lib --x=SRC/lib/a.py",
            &["lib"][..],
            "./run /copy/lib --x=/copy/lib/a.py",
        ),
        (
            "SRC/run SRC SRC/out.log",
            &["lib"],
            "/copy/run SRC SRC/out.log",
        ),
        ("./run", &[], "./run"),
        ("./shell run", &["lib"], "./shell run"),
        ("./python3 run", &["lib"], "SRC/./python3 run"),
        ("venv/bin/python3 run", &["lib"], "SRC/venv/bin/python3 run"),
    ] {
        let command = command.replace("SRC", &source);
        let command = Vec::from_iter(command.split(' '));
        let mut config = declare_function(directory.path(), &command, Some(files));
        config.relocates_embedded_paths = relocates_embedded_paths;
        let manifest = FileScanner::default().scan_function(&config).unwrap();
        relocate_function(&mut config, "/copy".into(), &manifest).unwrap();
        assert_eq!(config.command.join(" "), expected.replace("SRC", &source));
    }

    let mut config = declare_function(directory.path(), &[], Some(&["lib"]));
    config.relocates_embedded_paths = relocates_embedded_paths;
    config.environment = [
        ("OUTPUT".into(), source.to_string()),
        ("PYTHONPATH".into(), format!("{source}:{source}/lib:/opt")),
    ]
    .into();
    relocate_function(
        &mut config,
        "/copy".into(),
        &scan_directory(directory.path()),
    )
    .unwrap();
    assert_eq!(
        Vec::from_iter(config.environment.values()),
        [&source, "/copy/:/copy/lib:/opt"]
    );
}

#[test]
fn a_script_is_pinned_under_any_name_of_its_directory() {
    for (directory, script_path) in [
        ("other/../code", "code/run.sh"),
        ("code", "current/run.sh"),
        ("current", "code/run.sh"),
    ] {
        let root = create_directory(&["code/run.sh", "other/file"]);
        symlink("code", root.path().join("current")).unwrap();
        let script_path = root.path().join(script_path);
        let command = ["sh", script_path.to_str().unwrap()];
        let mut config = declare_function(&root.path().join(directory), &command, None);
        let local = scan_declaration(&config);
        assert_eq!(local.refusal, None);
        let manifest = local.manifest.unwrap();
        align_directory(&mut config, &manifest);
        // A node has neither the directory nor its links.
        drop(root);
        relocate_function(&mut config, "/copy".into(), &manifest).unwrap();
        assert_eq!(config.command, ["sh", "/copy/run.sh"], "{directory}");
    }
}

#[test]
fn a_linked_executable_is_pinned() {
    let root = create_directory(&["build/tool", "code/settings"]);
    let directory = root.path().join("code");
    for command in [&["target/tool"][..], &["target/tool", "settings"]] {
        let mut config = declare_function(&directory, command, None);
        // Without the link, the scan gives the version that release 0.5.0 pinned.
        let earlier_version = scan_declaration(&config).to_version().unwrap();
        symlink("../build", directory.join("target")).unwrap();
        let local = scan_declaration(&config);
        assert!(!local.is_installed_as(&earlier_version));
        let version = local.to_version().unwrap();
        let manifest = local.manifest.unwrap();
        assert!(manifest.files.contains_key("target/tool"));

        fs::write(directory.join("target/tool"), command.concat()).unwrap();
        assert!(!scan_declaration(&config).is_installed_as(&version));
        relocate_function(&mut config, "/copy".into(), &manifest).unwrap();
        assert_eq!(config.command, command);
        fs::remove_file(directory.join("target")).unwrap();
    }
}

#[test]
fn a_path_inside_an_argument_is_relocated_or_refused() {
    let root = create_directory(&["code/run.sh", "code/lib/a", "code/other.sh", "code/out.log"]);
    let directory = root.path().join("code");
    symlink("code/run.sh", root.path().join("code-link")).unwrap();
    symlink("code/lib/a", root.path().join("code-data")).unwrap();
    let source = directory.to_str().unwrap();
    for (script, expected) in [
        (
            "sh SRC/run.sh >>SRC/out.log",
            Ok("sh /copy/run.sh >>SRC/out.log"),
        ),
        (
            "x -mSRC/lib/a 'SRC/lib/'a;y",
            Ok("x -m/copy/lib/a '/copy/lib/'a;y"),
        ),
        (
            "x /mntSRC/lib SRC/lib2 $APP/out.log SRC",
            Ok("x /mntSRC/lib SRC/lib2 $APP/out.log SRC"),
        ),
        ("sh SRC/other.sh", Err("not pinned")),
        ("sh SRC-link", Err("outside the function's directory")),
        ("cat SRC-data", Err("original of a pinned file")),
        ("sh \"$APP\"/run.sh", Err("original of a pinned file")),
        ("cd SRC && sh run.sh", Err("original directory")),
        (
            "PYTHONPATH=/opt:SRC python3 -m lib",
            Err("original directory"),
        ),
    ] {
        let command = ["sh", "-c", &script.replace("SRC", source)];
        let mut config = declare_function(&directory, &command, Some(&["run.sh", "lib"]));
        config.environment.insert("APP".into(), source.into());
        let local = scan_declaration(&config);
        match expected {
            Ok(expected) => {
                assert_eq!(local.refusal, None, "{script}");
                relocate_function(&mut config, "/copy".into(), &local.manifest.unwrap()).unwrap();
                assert_eq!(config.command[2], expected.replace("SRC", source));
            }
            Err(expected) => assert!(
                local.refusal.unwrap_or_default().contains(expected),
                "{script}"
            ),
        }
    }
}

#[test]
fn a_version_cannot_move_away_from_the_directory_that_its_command_names() {
    let (first, second) = (create_directory(&["run.sh"]), create_directory(&["run.sh"]));
    let (manifest, script_path) = (scan_directory(first.path()), first.path().join("run.sh"));
    for (script, is_movable) in [("run.sh", true), (script_path.to_str().unwrap(), false)] {
        let [deployed, moved] = [&first, &second]
            .map(|directory| declare_function(directory.path(), &["sh", script], None));
        check_redeployment(&deployed, &deployed.directory, &manifest).unwrap();
        assert_eq!(
            check_redeployment(&moved, &deployed.directory, &manifest).is_ok(),
            is_movable
        );
    }
}

#[test]
fn a_function_without_files_may_enter_its_directory_only_for_output() {
    let directory = create_directory(&["run.sh", "out.log"]);
    for (script, is_refused) in [("date >> out.log", false), ("sh run.sh", true)] {
        let script = format!("cd {:?}; {script}", directory.path());
        let config = declare_function(directory.path(), &["sh", "-c", &script], None);
        assert_eq!(
            scan_declaration(&config).refusal.is_some(),
            is_refused,
            "{script}"
        );
    }
}

#[test]
fn a_command_that_names_a_directory_with_files_must_pin_something() {
    let directory = create_directory(&["tool/__main__.py"]);
    fs::create_dir(directory.path().join("output")).unwrap();
    for (name, files, is_refused) in [
        ("tool", None, true),
        ("", None, true),
        ("tool", Some(&["tool"][..]), false),
        ("tool", Some(&[]), false),
        ("output", None, false),
    ] {
        let path = directory.path().join(name);
        let config = declare_function(directory.path(), &["run", path.to_str().unwrap()], files);
        let refusal = scan_declaration(&config).refusal;
        assert_eq!(refusal.is_some(), is_refused, "{name} {files:?}");
    }
}

#[test]
fn a_version_keeps_the_relocation_rule_of_the_release_that_pinned_it() {
    let directory = create_directory(&["src/a.py"]);
    let source = directory.path().to_str().unwrap();
    let (script, option) = (format!("cd {source}/src"), format!("--x={source}/src"));
    let config = declare_function(directory.path(), &["sh", &script, &option], Some(&["src"]));
    let local = scan_declaration(&config);
    let declaration = local.to_package_version().unwrap().declaration;
    let earlier_declaration = FunctionConfig {
        relocates_embedded_paths: false,
        ..config
    }
    .to_declaration();
    for (declaration, expected) in [
        (declaration, "cd /copy/src"),
        (earlier_declaration, &script),
    ] {
        assert_eq!(local.config.to_redeclaration(&declaration), declaration);
        let package = FunctionConfig::from_declaration(&declaration).unwrap();
        for mut config in [local.config.with_cluster_settings(&package), package] {
            relocate_function(
                &mut config,
                "/copy".into(),
                local.manifest.as_ref().unwrap(),
            )
            .unwrap();
            assert_eq!(config.command, ["sh", expected, "--x=/copy/src"]);
        }
    }
}
